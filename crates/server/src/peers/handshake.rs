//! Takes a link from its greeting to its welcome, and closes it when the gate no longer admits it.

use meridian_world::{Moment, ServerId};

use super::{
    MAX_LINKS_A_PEER, OPENING_TIME, Peers,
    gate::{CATCH_UP_TIME, Refusal},
    greeting::{Control, Greeting, Mismatch},
    inlet::{Inlet, Lane},
    link::{Link, Stage},
};

impl Peers {
    pub(super) fn take_greeting(
        &mut self,
        now: Moment,
        key: usize,
        packet: &[u8],
    ) -> Result<(), Mismatch> {
        let stage = self.links[key].stage;
        let dialled = match stage {
            Stage::Opening { dialled, .. } => dialled,
            Stage::Probing { peer, .. } | Stage::Open(peer) => Some(peer),
        };
        let theirs = self.gate.own().check(packet, dialled)?;
        if dialled.is_none() {
            if theirs.lane != Lane::Probe {
                self.links[key].greeting = Some(theirs);
                self.answer(now, key);
            }
            return Ok(());
        }
        if let Some((peer, address)) =
            self.peers.get_mut(&theirs.from).zip(self.links[key].dialled_at)
        {
            peer.address.note_answer(address);
        }
        self.gate.compare_identities(now, &theirs);
        if theirs.last_recovery > self.gate.own().last_recovery {
            *self.later_peer.lock().expect("no holder panics") = Some(theirs.clone());
        }
        self.answer_callers(now, &theirs);
        if let Stage::Probing { .. } = stage {
            self.remove(key);
        } else {
            self.gate.admit(&theirs)?;
            self.links[key].greeting = Some(theirs);
        }
        Ok(())
    }

    pub(super) fn take_control(
        &mut self,
        now: Moment,
        key: usize,
        packet: &[u8],
    ) -> Result<(), Mismatch> {
        let control = postcard::from_bytes(packet).map_err(|_| Mismatch::Garbled)?;
        let Link { stage, greeting: Some(theirs), .. } = &mut self.links[key] else {
            return Ok(());
        };
        match (control, *stage) {
            (Control::Update(identity, last_recovery, contact), _) => {
                (theirs.identity, theirs.last_recovery, theirs.contact) =
                    (identity, last_recovery, contact);
                if let Stage::Open(_) = stage {
                    self.gate.compare_recoveries(now, theirs);
                }
            }
            (Control::Welcome, Stage::Opening { dialled: Some(id), .. }) => {
                self.gate.admit(theirs)?;
                self.open(key, id);
            }
            (Control::Refusal(refusal), Stage::Opening { dialled: Some(_), .. }) => {
                if refusal == Refusal::Replaced {
                    self.gate.doubt_own_folder(now, theirs);
                }
                return Err(refusal.into());
            }
            (Control::Fork(notice), Stage::Open(id)) => self.forks.push((id, notice)),
            _ => return Err(Mismatch::Garbled),
        }
        Ok(())
    }

    /// Answers those who have called as the server at whose address this process was `found`.
    fn answer_callers(&mut self, now: Moment, found: &Greeting) {
        self.gate.note_found(found);
        let callers = self.links.iter().filter_map(|(key, link)| {
            let caller = link.caller().filter(|it| it.from == found.from)?;
            Some((key, caller.incarnation))
        });
        for (key, incarnation) in Vec::from_iter(callers) {
            if incarnation == found.incarnation {
                self.answer(now, key);
            } else {
                self.refuse(key, Refusal::Elsewhere);
            }
        }
    }

    /// Welcomes or refuses the peer that has dialled a link, or looks who is at its address.
    fn answer(&mut self, now: Moment, key: usize) {
        let Some(theirs) = self.links.get(key).and_then(Link::caller) else { return };
        let (id, lane) = (theirs.from, theirs.lane);
        if let Err(refusal) = self.gate.admit(theirs) {
            if !self.peers.contains_key(&id) && !self.gate.own().contact.was_confirmed() {
                self.unlisted = Some((id, theirs.revision));
            }
            if theirs.last_recovery > self.gate.own().last_recovery {
                self.probe(now, id);
            }
            self.refuse(key, refusal);
        } else if !self.gate.was_found(theirs) {
            self.probe(now, id);
        } else {
            self.links[key].send_control(&Control::Welcome);
            if lane == Lane::Hosts { self.open(key, id) } else { self.hand_over(key, id, lane) }
        }
    }

    /// The other end closes the link once it has read why.
    fn refuse(&mut self, key: usize, refusal: Refusal) {
        self.links[key].send_control(&Control::Refusal(refusal));
        self.links[key].greeting = None;
    }

    fn probe(&mut self, now: Moment, id: ServerId) {
        let will_tell = |link: &Link| {
            (link.is_probe_of(id) || link.is_dial_to(id))
                && link.is_connected
                && link.greeting.is_none()
        };
        let stage = Stage::Probing { peer: id, deadline: now + OPENING_TIME };
        if !self.links.iter().any(|(_, link)| will_tell(link))
            && let Err(error) = self.connect(id, stage, Lane::Probe)
        {
            tracing::debug!(peer = %id, %error, "a peer could not be dialled back");
        }
    }

    /// Gives a link to its lane. If that is too far behind to take it, the peer dials again.
    fn hand_over(&mut self, key: usize, id: ServerId, lane: Lane) {
        let mut link = self.links.remove(key);
        if let (Ok(()), Inlet::Listener(_, ways)) =
            (link.stream.deregister(&self.registry), &self.inlet)
            && let Some((_, way)) = ways.iter().find(|(to, _)| *to == lane)
        {
            _ = way.try_send((Box::new(link), id));
        }
    }

    pub(super) fn open(&mut self, key: usize, id: ServerId) {
        tracing::debug!(peer = %id, "linked");
        self.links[key].stage = Stage::Open(id);
        // A dial that got through may be the other end's newest link by now, so it is left alone.
        self.links.retain(|_, link| !link.is_dial_to(id) || link.is_connected);
        let peer = self.peers.entry(id).or_default();
        peer.redial = Default::default();
        peer.links.push(key);
        if peer.links.len() > MAX_LINKS_A_PEER {
            self.links.remove(peer.links.remove(0));
        }
    }

    /// Ends the links that have taken too long to open, or whose peers no longer fit the map.
    pub(super) fn sweep(&mut self, now: Moment) {
        let (mut ended, mut waiting) = (Vec::new(), Vec::new());
        for (key, link) in &mut self.links {
            link.prepare_for_question(now);
            match (link.stage, &link.greeting) {
                (Stage::Opening { deadline, .. } | Stage::Probing { deadline, .. }, _)
                    if deadline < now =>
                {
                    ended.push(key);
                }
                (Stage::Open(peer), Some(theirs)) => {
                    self.gate.compare_identities(now, theirs);
                    self.gate.compare_directories(now, theirs);
                    match self.gate.admit(theirs) {
                        Ok(()) => link.at_odds_since = None,
                        Err(Refusal::OtherIdentity)
                            if now - *link.at_odds_since.get_or_insert(now) < CATCH_UP_TIME => {}
                        Err(refusal) => {
                            tracing::warn!(%peer, %refusal, "closing a link");
                            ended.push(key);
                        }
                    }
                }
                _ => waiting.push(key),
            }
        }
        ended.into_iter().for_each(|key| self.remove(key));
        waiting.into_iter().for_each(|key| self.answer(now, key));
    }
}
