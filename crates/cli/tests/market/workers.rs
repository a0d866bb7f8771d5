//! A game's workers. Each is a thread with a session of its own, which stops where it is when it is killed or frozen.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use meridian_client::{Client, Config, Error};
use meridian_market::{Market, Outcome};
use meridian_world::Deal;
use tokio::{runtime, sync::mpsc};

/// How many deals a worker has under way.
const LANES: usize = 32;
/// Any worker takes up a deal that has had no answer for so long.
const TAKEN_UP_AFTER: Duration = Duration::from_secs(1);

/// The game's own queue of work.
pub struct Exchange {
    pub market: Market,
    pub made: usize,
    /// Each with the time at which it was last sent, the oldest first.
    under_way: VecDeque<(Instant, usize)>,
}

impl Exchange {
    pub fn new(market: Market) -> Self {
        Self { market, made: 0, under_way: VecDeque::new() }
    }

    fn take(&mut self) -> (usize, Deal) {
        let overdue = self.under_way.pop_front_if(|it| it.0.elapsed() > TAKEN_UP_AFTER);
        let trade = overdue.map_or_else(|| self.market.draw(rand::random()), |it| it.1);
        self.under_way.push_back((Instant::now(), trade));
        (trade, self.market.deal(trade).clone())
    }

    fn note(&mut self, trade: usize, outcome: Outcome) {
        self.under_way.retain(|it| it.1 != trade);
        self.made += usize::from(self.market.note(trade, outcome) && outcome.is_ok());
    }
}

/// Dropping it kills it.
pub struct Worker {
    freezes: mpsc::UnboundedSender<Duration>,
    client: Arc<Mutex<Option<Arc<Client>>>>,
    thread: Option<JoinHandle<()>>,
}

impl Worker {
    pub fn start(config: Config, exchange: &Arc<Mutex<Exchange>>) -> Self {
        let ((freezes, mut orders), exchange) = (mpsc::unbounded_channel(), Arc::clone(exchange));
        let client = Arc::<Mutex<_>>::default();
        let connected = Arc::clone(&client);
        let work = async move {
            let client = Arc::new(Client::connect(config).await.unwrap());
            *connected.lock().unwrap() = Some(Arc::clone(&client));
            let lane = async |_| loop {
                let (trade, deal) = exchange.lock().unwrap().take();
                let outcome = outcome_of(&client, deal).await;
                exchange.lock().unwrap().note(trade, outcome);
            };
            join_all((0..LANES).map(lane)).await;
        };
        let obey = async move {
            while let Some(time) = orders.recv().await {
                thread::sleep(time);
            }
        };
        let thread = thread::spawn(move || {
            let runtime = runtime::Builder::new_current_thread().enable_all().build().unwrap();
            runtime.block_on(async {
                tokio::select! { () = work => {}, () = obey => {} }
            });
        });
        Self { freezes, client, thread: Some(thread) }
    }

    pub fn server(&self) -> Option<String> {
        self.client.lock().unwrap().as_ref()?.server()
    }

    pub fn freeze(&self, time: Duration) {
        self.freezes.send(time).unwrap();
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.freezes = mpsc::unbounded_channel().0;
        let ended = self.thread.take().map(JoinHandle::join);
        assert!(matches!(ended, Some(Ok(()))) || thread::panicking(), "a worker failed");
    }
}

pub async fn outcome_of(client: &Client, deal: Deal) -> Outcome {
    client.transact(deal.id.as_str(), deal.parts).await.map_err(|error| match error {
        Error::Deal(why) => why,
        other => panic!("{other}"),
    })
}
