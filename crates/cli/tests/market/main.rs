//! Trades on real processes, while servers and services are killed and frozen, and across an export and an import.
//!
//! `TRADES=100000` makes the run as long as the one in journal/deals.md.

mod square;
mod workers;

use std::{
    env,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, stream};
use meridian_market::Market;
use rand::RngExt;

use crate::{
    square::Square,
    workers::{Exchange, Worker, outcome_of},
};

const PLAYERS: u64 = 2000;
/// Longer than a pledge is kept for a deal that has no verdict.
const FREEZE: Duration = Duration::from_secs(4);
const CALM: Duration = Duration::from_millis(500);

#[test]
fn no_gold_or_item_is_made_or_lost_through_kills_freezes_and_a_restore() {
    let trades = env::var("TRADES").map_or(1000, |it| it.parse().expect("TRADES is a number"));
    let (mut square, market) = (Square::start(4), Market::new(PLAYERS));
    square.open(&market);
    square.let_players_walk(&market);
    let exchange = Arc::new(Mutex::new(Exchange::new(market)));
    let mut workers = Vec::from_iter((0..3).map(|_| Worker::start(square.config(), &exchange)));

    let (mut faults, mut backup) = (0, None);
    while faults < 4 || exchange.lock().unwrap().made < trades {
        thread::sleep(CALM);
        let (server, worker) = (rand::rng().random_range(0..4), faults % workers.len());
        // A deal is left to the regions only if its service and its server both fail.
        let server = if faults % 4 < 2 {
            square.server_at(&workers[worker].server()).unwrap_or(server)
        } else {
            server
        };
        if faults % 2 == 0 {
            square.cluster.kill(server);
            workers[worker] = Worker::start(square.config(), &exchange);
            thread::sleep(CALM);
            square.cluster.restart(server).unwrap();
        } else {
            square.cluster.pause(server);
            workers[worker].freeze(FREEZE);
            thread::sleep(FREEZE);
            square.cluster.resume(server);
        }
        square.cluster.wait_until_ready().unwrap();
        faults += 1;

        let before = exchange.lock().unwrap().market.clone();
        let (file, holdings) = square.export();
        assert_eq!((holdings.total_gold(), holdings.items()), (0, PLAYERS as usize));
        backup = Some((file, before.as_restored(&exchange.lock().unwrap().market)));
    }
    drop(workers);

    let mut market = exchange.lock().unwrap().market.clone();
    square.send_all_again(&mut market);
    assert_eq!(market.audit(&square.export().1), [""; 0]);
    println!("{} with {faults} faults of a server and a service", summary(&market));
    drop(square);

    let ((file, mut market), restored) = (backup.unwrap(), Square::start(3));
    restored.import(&file);
    let open = market.unanswered().len();
    restored.send_all_again(&mut market);
    assert_eq!(market.audit(&restored.export().1), [""; 0]);
    println!("Restored, with {open} deals open around the export: {}", summary(&market));
}

fn summary(market: &Market) -> String {
    let mut counts = std::collections::BTreeMap::<_, usize>::new();
    for outcome in market.outcomes().flatten() {
        *counts
            .entry(outcome.map_or_else(|why| format!("{:?}", why.refusal), |()| "made".to_owned()))
            .or_default() += 1;
    }
    format!("{} deals, {counts:?}", market.drawn())
}

/// Each is timed from the moment at which it was due. `RATE` and `SECONDS` alter the load, and `KEPT` is how many earlier outcomes the world has.
#[test]
#[ignore = "a benchmark"]
fn time_trades_at_a_steady_rate() {
    let number =
        |name, usual: u32| env::var(name).map_or(usual, |it| it.parse().expect("it is a number"));
    let (rate, seconds) = (number("RATE", 500), number("SECONDS", 20));
    let (square, market) = (Square::start(4), Mutex::new(Market::new(10 * PLAYERS)));
    square.open(&market.lock().unwrap());
    square.keep_outcomes(number("KEPT", 0));
    square.let_players_walk(&market.lock().unwrap());
    let (client, began) = (square.connect(), Instant::now());
    let trade = async |due: Instant| {
        let trade = market.lock().unwrap().draw(rand::random());
        let deal = market.lock().unwrap().deal(trade).clone();
        let outcome = outcome_of(&client, deal).await;
        market.lock().unwrap().note(trade, outcome);
        due.elapsed()
    };
    let dues = stream::iter(0..rate * seconds).then(async |nth| {
        let due = began + Duration::from_secs(nth.into()) / rate;
        tokio::time::sleep_until(due.into()).await;
        due
    });
    let mut times: Vec<_> =
        square.runtime.block_on(dues.map(trade).buffer_unordered(1 << 15).collect());
    times.sort_unstable();
    let [median, p99, most] =
        [500, 990, 1000].map(|permille| times[(times.len() - 1) * permille / 1000]);
    let market = market.into_inner().unwrap();
    println!(
        "{rate} a second: median {median:.0?}, p99 {p99:.0?}, longest {most:.0?}; {}",
        summary(&market)
    );
    assert_eq!(market.audit(&square.export().1), [""; 0]);
}
