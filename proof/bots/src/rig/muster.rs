//! Waiting for a rig's machines, probing them, and choosing one for each duty.

use std::{
    cmp::Reverse,
    io::ErrorKind,
    net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};

use super::{
    messages::{Order, Word},
    probe::Fitness,
};
use crate::link::{GREETING, Link};

const ACCEPT_PAUSE: Duration = Duration::from_millis(10);
/// Once enough machines have come, the rest are given up when none has for this long.
const STRAGGLERS: Duration = Duration::from_secs(30);
/// A machine answers any order within this, unless it is gone.
const SILENCE: Duration = Duration::from_secs(30);

/// A machine that has joined.
pub struct Volunteer {
    pub link: Link,
    pub address: Ipv4Addr,
}

/// Waits for `expected` machines, or at least `needed`, and tells `on_wait` how many have come.
pub fn gather(
    address: SocketAddr,
    (needed, expected): (usize, usize),
    mut on_wait: impl FnMut(usize) -> Result<()>,
) -> Result<Vec<Volunteer>> {
    let listener =
        TcpListener::bind(address).with_context(|| format!("can't listen on {address}"))?;
    listener.set_nonblocking(true)?;
    let (mut all, mut last_came) = (Vec::<Volunteer>::new(), Instant::now());
    while all.len() < expected && (all.len() < needed || last_came.elapsed() < STRAGGLERS) {
        match listener.accept().map(|(stream, _)| greet(Link::new(stream)?)) {
            Ok(Ok(new)) => {
                // The earlier one is left over from another run, or will find its link closed.
                all.retain(|it| it.address != new.address);
                all.push(new);
                last_came = Instant::now();
            }
            Ok(Err(error)) => tracing::warn!("a machine can't join: {error:#}"),
            Err(error) if error.kind() == ErrorKind::WouldBlock => thread::sleep(ACCEPT_PAUSE),
            Err(error) => return Err(error.into()),
        }
        on_wait(all.len())?;
    }
    Ok(all)
}

fn greet(mut link: Link) -> Result<Volunteer> {
    link.give_up_after(SILENCE)?;
    let [ours, theirs] = link.addresses()?;
    let Word::Hello { greeting } = link.receive()? else { bail!("{theirs} said no hello") };
    ensure!(greeting == GREETING, "{theirs} is `{greeting}`, and this is `{GREETING}`");
    ensure!(
        ours != theirs && !theirs.is_loopback(),
        "{theirs} is the conductor's own, which must stay idle; see scripts/rehearse-rig"
    );
    let IpAddr::V4(address) = theirs else { bail!("{theirs} came over IPv6; use IPv4") };
    Ok(Volunteer { link, address })
}

/// Probes them all, and leaves out those that don't answer.
pub fn probe(mut all: Vec<Volunteer>, length: Duration) -> Vec<(Volunteer, Fitness)> {
    all.retain_mut(|it| it.link.send(&Order::Probe(length)).is_ok());
    thread::sleep(length);
    let answers = crate::map_on_threads(&mut all, 1, |it| it.link.receive());
    let judge = |(volunteer, answer): (Volunteer, Result<Word>)| {
        let Ok(Word::Probed(fitness)) = answer else {
            tracing::warn!("{} is left out, since it didn't answer the probe", volunteer.address);
            return None;
        };
        Some((volunteer, fitness))
    };
    all.into_iter().zip(answers).filter_map(judge).collect()
}

/// For each duty, given the cores that it needs, the number of its machine. There must be enough.
///
/// The neediest chooses first: a machine that has passed, with enough cores or else the most, and
/// of those the least robbed. Only then does it prefer a small one, and a quick one.
pub fn choose(needs: &[f64], machines: &[Fitness]) -> Vec<usize> {
    let mut duties = Vec::from_iter(0..needs.len());
    duties.sort_by(|&one, &other| needs[other].total_cmp(&needs[one]));
    let (mut free, mut chosen) = (Vec::from_iter(0..machines.len()), vec![0; needs.len()]);
    for duty in duties {
        let wanted = needs[duty].ceil() as usize;
        let preference = |&position: &usize| {
            let it = machines[free[position]];
            let enough = Reverse(it.cores.min(wanted));
            (!it.has_passed(), enough, it.theft(), it.cores, Reverse(it.speed as u64))
        };
        let best = (0..free.len()).min_by_key(preference).expect("there are enough");
        chosen[duty] = free.remove(best);
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(needs: &[f64], machines: &[(usize, f64, f64)], chosen: &[usize]) {
        let fitness = |&(cores, speed, stolen_share)| Fitness { cores, speed, stolen_share };
        assert_eq!(choose(needs, &Vec::from_iter(machines.iter().map(fitness))), chosen);
    }

    #[test]
    fn the_busiest_server_gets_the_best_machine_of_its_size_and_the_worst_is_left_out() {
        let machines = [(4, 90.0, 0.0), (8, 80.0, 0.0), (4, 120.0, 0.09), (4, 100.0, 0.01)];
        check(&[3.1, 7.5, 3.9], &machines, &[0, 1, 3]);
    }

    #[test]
    fn a_larger_machine_than_is_needed_goes_before_one_that_loses_cpu() {
        check(&[3.0], &[(4, 100.0, 0.15), (6, 100.0, 0.0)], &[1]);
    }

    #[test]
    fn a_machine_that_failed_the_probe_is_taken_only_if_there_is_no_other() {
        check(&[7.5], &[(8, 100.0, 0.3), (4, 100.0, 0.0), (6, 100.0, 0.0)], &[2]);
        check(&[7.5, 3.0], &[(8, 100.0, 0.3), (4, 100.0, 0.0)], &[1, 0]);
    }
}
