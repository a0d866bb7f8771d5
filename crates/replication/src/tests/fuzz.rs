//! These stop where the bytes have become values. A peer or a checksummed disk that tells a well
//! formed lie about a log breaks Raft's invariants, and that stops the process on purpose.

use bytes::Bytes;
use meridian_fuzz::{Grammar, fuzz_decoder};
use meridian_world::{Moment, RegionId, ServerId};

use crate::{Config, Message, Replicas, Stored, message::Body, record::Record};

/// All that three servers say and save, as they start a region and then all restart.
fn traffic() -> (Vec<Message>, Vec<Record>) {
    let (region, servers) = (RegionId(3), [0, 1, 2].map(ServerId));
    let (mut messages, mut records) = (Vec::new(), [const { Vec::<Record>::new() }; 3]);
    for life in 0..2 {
        let mut all = servers.map(|me| {
            let mut stored = Stored::default();
            records[me.0 as usize].iter().for_each(|it| stored.replay(it.clone()).unwrap());
            let mut replicas = Replicas::new(Config::new(me, life), stored, Moment(0));
            replicas.set_servers(servers);
            replicas.found(region, &servers, Bytes::from("genesis"));
            replicas.set_placement(region, &servers);
            replicas
        });
        for (now, at) in (0..200).map(|turn| (Moment(turn * 10_000), turn as usize % 3)) {
            all[at].handle_timeout(now);
            if now.0 % 500_000 == 0 {
                all.iter_mut().for_each(|it| _ = it.propose(region, Bytes::from("entry")));
            }
            while let Some(write) = all[at].poll_write() {
                all[at].handle_saved(crate::Saved::after(std::slice::from_ref(&write)));
                records[at].extend(write.records);
            }
            while let Some((to, message)) = all[at].poll_message() {
                messages.push(message.clone());
                all[to.0 as usize].handle_message(now, servers[at], message);
            }
        }
    }
    let [first, ..] = records;
    (messages, first)
}

#[test]
fn raft_messages() {
    let valid: Vec<_> = traffic().0.iter().map(|it| postcard::to_stdvec(it).unwrap()).collect();
    fuzz_decoder("Raft messages", Grammar::Varints, &valid, |input| {
        match postcard::from_bytes(input) {
            Ok(Message { from, to, body: Body::Raft(raft), .. }) => raft.unpack(from, to).is_some(),
            other => other.is_ok(),
        }
    });
}

#[test]
fn log_records() {
    let records = traffic().1;
    let prefixes = [1, 4, records.len().min(8)].map(|count| &records[..count]);
    let valid = prefixes.map(|records| postcard::to_stdvec(records).unwrap());
    fuzz_decoder("log records", Grammar::Varints, &valid, |input| {
        let mut stored = Stored::default();
        let records = postcard::from_bytes::<Vec<Record>>(input);
        records.is_ok_and(|all| all.into_iter().all(|record| stored.replay(record).is_ok()))
    });
}
