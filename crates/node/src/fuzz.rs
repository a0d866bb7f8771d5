//! Mutants of real traffic, fed to real fronts, hosts and sessions that then go on running.

use std::{collections::VecDeque, iter, mem};

use meridian_fuzz::{Fuzzer, Grammar, fuzz, fuzz_decoder};
use meridian_host::{ForHost, Message};
use meridian_protocol::frame::Skimmer;
use meridian_region::Region;
use meridian_world::{Moment, ServerId};

use crate::town::{Pipe, Town, player};

type Envelope = meridian_mesh::Envelope<Message>;
type Packet = meridian_mesh::Packet<Message>;

const TRAVEL_TURN: u64 = 15;
/// Long enough for the player's connection to follow its view.
const TURNS: u64 = 60;

/// Plays the town's story, with `meddle` before each step. Returns when the player set out.
fn play(town: &mut Town, mut meddle: impl FnMut(&mut Town)) -> Moment {
    let mut set_out = town.now;
    for turn in 0..TURNS {
        town.drive(turn);
        if turn == TRAVEL_TURN {
            Town::travel(&mut town.guests[1].session);
            set_out = town.now;
        }
        meddle(town);
    }
    set_out
}

fn played_town() -> (Town, Moment) {
    let mut town = Town::new();
    let set_out = play(&mut town, Town::step);
    assert_eq!(town.guests[1].session.url(), Some("1"), "the player has changed server");
    (town, set_out)
}

/// An input is the start of a connection, in which one request is a mutant.
#[test]
fn client_requests() {
    let lines = played_town().0.guests.into_iter().flat_map(|guest| guest.lines.into_values());
    let lines: Vec<_> = lines.collect();
    fuzz("client requests", |fuzzer| {
        let mut open = VecDeque::new();
        play(&mut Town::new(), |town| {
            for _ in 0..50 {
                let (line, now) = (fuzzer.pick(&lines), town.now);
                let requests = &line.requests[..line.requests.len().min(5)];
                let (front, at) = (&mut town.fronts[line.server], fuzzer.below(requests.len()));
                let id = front.handle_connect(now, Pipe::default());
                let mutant = fuzzer.mutate(Grammar::Protobuf, &requests[at]);
                fuzzer.feed(&mutant, |mutant| {
                    for (number, request) in requests.iter().enumerate() {
                        front.handle_message(now, id, if number == at { mutant } else { request });
                    }
                    front.outlet_mut(id).is_some()
                });
                // Most leave at once, and some stay for their answers and frames.
                open.push_front((line.server, id));
                if open.len() > 10 {
                    let (server, id) = open.remove(*fuzzer.pick(&[0, 0, 0, 10])).unwrap();
                    town.fronts[server].handle_disconnect(now, id);
                }
            }
            fuzzer.watch(|| town.step());
        });
    });
}

/// An input is all that a session hears, in which one notice or frame is a mutant.
#[test]
fn server_messages() {
    let (mut town, set_out) = played_town();
    let heard = town.guests.remove(1).heard;
    let began = heard[0].0;
    fuzz("server messages", |fuzzer| {
        let at = fuzzer.below(heard.len());
        let mutant = mutate_message(fuzzer, &heard[at].2);
        fuzzer.feed(&mutant, |mutant| {
            let (mut session, mut skimmer) = (player(began), Skimmer::default());
            let mut has_set_out = false;
            for (number, (now, id, message)) in heard.iter().enumerate().take(at + 3) {
                if *now > set_out && !mem::replace(&mut has_set_out, true) {
                    Town::travel(&mut session);
                }
                while session.poll_action().is_some() {}
                let message = if number == at { mutant } else { message };
                session.handle_message(*now, *id, message, |set, frame| {
                    _ = skimmer.apply(frame);
                    set.apply(frame, |_| {}).map(drop)
                });
            }
            session.end().is_none()
        });
    });
}

fn mutate_message(fuzzer: &mut Fuzzer, mut message: &[u8]) -> Vec<u8> {
    let notice_bytes = prost::decode_length_delimiter(&mut message).unwrap();
    let (mut notice, mut frame) = (message[..notice_bytes].to_vec(), &message[notice_bytes..]);
    let mutant_frame;
    if frame.is_empty() || fuzzer.below(3) == 0 {
        notice = fuzzer.mutate(Grammar::Protobuf, &notice);
    } else {
        let grammar = *fuzzer.pick(&[Grammar::Varints, Grammar::Bytes]);
        mutant_frame = fuzzer.mutate(grammar, frame);
        frame = &mutant_frame;
    }
    let mut mutant = Vec::new();
    prost::encode_length_delimiter(notice.len(), &mut mutant).unwrap();
    [&mutant, &notice, frame].concat()
}

/// Mutants of each packet arrive just ahead of it: commands, shipments, answers, feeds and beats.
#[test]
fn peer_packets() {
    fuzz("peer packets", |fuzzer| {
        let mut numbers = 1 << 20..;
        let most_mutants = *fuzzer.pick(&[10, 60]);
        play(&mut Town::new(), |town| {
            for (from, packet) in mem::take(&mut town.packets) {
                let (host, from) = (&mut town.hosts[1 - from], ServerId(from as u32));
                // Each gets a new number, or it would be dropped as a copy of the one before.
                let mut copy = || match postcard::from_bytes(&packet) {
                    Ok(Packet::Direct(mut envelope)) => {
                        envelope.number = numbers.next()?;
                        Some(envelope)
                    }
                    _ => None,
                };
                for _ in 0..fuzzer.below(most_mutants) {
                    let Some(envelope) = copy() else { break };
                    let mutant = mutate_envelope(fuzzer, envelope);
                    fuzzer.feed(&mutant, |mutant| {
                        host.handle_packet(town.now, from, mutant.to_vec().into());
                        postcard::from_bytes::<Packet>(mutant).is_ok()
                    });
                }
                host.handle_packet(town.now, from, copy().map_or(packet.to_vec(), post).into());
            }
            fuzzer.watch(|| town.step());
        });
    });
}

/// Mutants of each packet between the fronts arrive just ahead of it: views that open, move and
/// end, and their frames.
#[test]
fn relayed_packets() {
    fuzz("relayed packets", |fuzzer| {
        let mut numbers = 1 << 20..;
        let most_mutants = *fuzzer.pick(&[2, 20, 200]);
        let spared_turns = fuzzer.below(TURNS as usize);
        let mut turns = 0..;
        play(&mut Town::new(), |town| {
            let most_mutants = if turns.next() < Some(spared_turns) { 0 } else { most_mutants };
            for (from, packet) in mem::take(&mut town.relayed) {
                let (front, views) = (&mut town.fronts[1 - from], &mut town.views[1 - from]);
                let from = ServerId(from as u32);
                // The last of the header is a number, without a new one of which each is a copy.
                let ((sender, to, incarnation, _), messages) =
                    postcard::take_from_bytes::<(u32, u32, u64, u64)>(&packet).unwrap();
                let mut header = || {
                    postcard::to_stdvec(&(sender, to, incarnation, numbers.next().unwrap()))
                        .unwrap()
                };
                for _ in 0..fuzzer.below(most_mutants) {
                    let (header, is_whole) = (header(), fuzzer.below(20) == 0);
                    let mutant = match is_whole {
                        true => fuzzer.mutate(Grammar::Varints, &[&header, messages].concat()),
                        false => {
                            [header.clone(), fuzzer.mutate(Grammar::Varints, messages)].concat()
                        }
                    };
                    fuzzer.feed(&mutant, |mutant| {
                        front.handle_packet(town.now, from, mutant.to_vec().into());
                        // As on a server, the queue is emptied, so no input pays for what others have left.
                        iter::from_fn(|| front.poll_views())
                            .for_each(|it| views.handle_front(town.now, it));
                        let rest = mutant.get(header.len()..).unwrap_or_default();
                        // Each item begins with its kind, and a message is the first kind.
                        let item =
                            postcard::take_from_bytes::<(u32, meridian_relay::Message)>(rest);
                        matches!(item, Ok(((0, _), _)))
                    });
                }
                front.handle_packet(town.now, from, [&header(), messages].concat().into());
            }
            fuzzer.watch(|| town.step());
        });
    });
}

/// The checks that a packet must pass before anything acts on it.
#[test]
fn packet_checks() {
    let (mut town, mut valid) = (Town::new(), Vec::new());
    play(&mut town, |town| {
        town.step();
        valid.extend(town.packets.iter().map(|(_, packet)| packet.clone()));
    });
    let land = meridian_world::World::from_toml(crate::town::WORLD).unwrap().land;
    fuzz_decoder("packet checks", Grammar::Varints, &valid, |input| {
        let Ok(packet) = postcard::from_bytes::<Packet>(input) else { return false };
        packet.envelope().iter().flat_map(|it| &it.messages).all(|message| message.is_sound(&land))
    });
}

fn post(envelope: Envelope) -> Vec<u8> {
    postcard::to_stdvec(&Packet::Direct(envelope)).unwrap()
}

/// It keeps one message. Copies of them all would each be answered, and multiply with every step.
fn mutate_envelope(fuzzer: &mut Fuzzer, mut envelope: Envelope) -> Vec<u8> {
    envelope.messages.drain(..fuzzer.below(envelope.messages.len()));
    envelope.messages.truncate(1);
    if let [Message::Host(ForHost::Propose(_, command) | ForHost::ProposeSoon(_, command, _))] =
        &mut envelope.messages[..]
        && fuzzer.below(4) > 0
    {
        *command = fuzzer.mutate(Grammar::Varints, command).into();
        return post(envelope);
    }
    fuzzer.mutate(Grammar::Varints, &post(envelope))
}

/// [`Region::restore`] stops the process if this fails, but not before it has failed cleanly.
#[test]
fn region_snapshots() {
    let hosts = played_town().0.hosts;
    let regions = hosts.iter().flat_map(|host| host.owned_regions());
    let valid: Vec<_> = regions.map(Region::snapshot).collect();
    fuzz_decoder("region snapshots", Grammar::Varints, &valid, |input| {
        Region::decode(input).is_some()
    });
}
