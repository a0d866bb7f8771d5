//! The writes that are no changes, and the checks that they pass before the fence.

use meridian_access::{Grant, Role};
use meridian_protocol::wire::{self, close::Reason};
use meridian_world::{Deal, JournalRequest, Land, Refusal, RegionId, SavedRule, Stamp, Verdict};

use super::{Gate, rulings::Asked};
use crate::{
    Context, client::Client, context::Shared, farewell::Farewell, queries::journal_request,
};

/// Each has its client's number for the `request`.
pub(super) enum Write {
    /// No copy of it left its client before it was `born`.
    Deal {
        request: u64,
        deal: Deal,
        born: Stamp,
    },
    /// A deal's outcome, from a backup.
    Verdict {
        request: u64,
        verdict: Verdict,
    },
    Ruling(Asked),
    JournalSize {
        request: u64,
        region: RegionId,
        bytes: u64,
        may_be_resent: bool,
    },
}

impl Write {
    /// As how many changes it counts.
    pub fn price(&self) -> usize {
        match self {
            Self::Deal { deal, .. } => deal.parts.len(),
            Self::Verdict { .. } | Self::Ruling(_) | Self::JournalSize { .. } => 1,
        }
    }
}

impl Gate {
    pub fn transact(
        &mut self,
        transact: wire::Transact,
        client: &mut Client,
        cx: &mut Context,
        shared: &mut Shared,
    ) -> Result<(), Farewell> {
        let Some(born) = shared.signer.check_timestamp(&transact.timestamp) else {
            let problem =
                "the deal's timestamp was not signed by this cluster; start a new session";
            return Err(Farewell::new(Reason::BadTicket, problem));
        };
        let (request, deal) = (transact.request, Deal::try_from(transact)?);
        if client.requests.admit_deal(
            client.who,
            (request, deal.validate()),
            client.notice,
            shared,
        )? {
            self.admit(Write::Deal { request, deal, born }, client, cx, shared);
        }
        Ok(())
    }

    pub fn set_rule(
        &mut self,
        wire::SetRule { request, rule, attempt, unless_ruled_after }: wire::SetRule,
        client: &mut Client,
        cx: &mut Context,
        shared: &mut Shared,
    ) -> Result<(), Farewell> {
        let Client { who, requests, notice, .. } = client;
        let ruling = match rule.unwrap_or_default().try_into()? {
            SavedRule::Ruling(ruling) => ruling,
            SavedRule::Verdict(verdict) => {
                let validity = verdict.validate().map_err(Into::into);
                if requests.admit_deal(who, (request, validity), notice, shared)? {
                    self.admit(Write::Verdict { request, verdict }, client, cx, shared);
                }
                return Ok(());
            }
            _ => return Err(Farewell::malformed("an avatar's rules are set by an update")),
        };
        if !who.is_player() {
            requests.make_room_for_rulings();
        }
        requests.begin_read(notice)?;
        let land = &cx.map.world.land;
        if let Err(refusal) = who.grant().permit_ruling(&ruling).and(ruling.validate(land)) {
            requests.answer_ruling(request, Some(refusal), notice, &mut shared.counters);
            return Ok(());
        }
        let unless_ruled_after = unless_ruled_after.map(Stamp);
        let asked = Asked { request, ruling, unless_ruled_after, is_resent: attempt > 0 };
        self.admit(Write::Ruling(asked), client, cx, shared);
        Ok(())
    }

    pub fn keep_journal(
        &mut self,
        asked: &wire::Journal,
        client: &mut Client,
        cx: &mut Context,
        shared: &mut Shared,
    ) -> Result<(), Farewell> {
        let (request, region) = (asked.request, RegionId(asked.region));
        if self.others.get_or_insert_default().last_sizing.replace(request) >= Some(request) {
            return Err(Farewell::malformed(
                "each Journal that has `keep_bytes` needs a higher `request` than the last",
            ));
        }
        client.requests.begin_read(client.notice)?;
        match journal_size(asked, client.who.grant(), &cx.map.world.land) {
            Ok(bytes) => {
                let may_be_resent = asked.attempt.map_or(self.is_resumed, |it| it > 0);
                let write = Write::JournalSize { request, region, bytes, may_be_resent };
                self.admit(write, client, cx, shared);
            }
            Err(why) => client.requests.answer_ruling(
                request,
                Some(why),
                client.notice,
                &mut shared.counters,
            ),
        }
        Ok(())
    }
}

fn journal_size(asked: &wire::Journal, grant: &Grant, land: &Land) -> Result<u64, Refusal> {
    match journal_request(asked, grant, land)? {
        JournalRequest::Keep(bytes) if grant.role == Role::Service => Ok(bytes),
        _ => Err(Refusal::Forbidden),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_operator_may_read_a_journal_but_only_a_service_may_set_its_size() {
        let land = Land { columns: 1, rows: 1, region_side_mm: 1000 };
        let [read, keep] = [JournalRequest::Read(None), JournalRequest::Keep(0)]
            .map(|it| wire::Journal::new(1, RegionId(0), it));
        let allowed = [Role::Player, Role::Operator, Role::Service].map(|role| {
            let grant = &Grant::new("ada", role);
            [
                journal_request(&read, grant, &land).is_ok(),
                journal_size(&keep, grant, &land).is_ok(),
            ]
        });
        assert_eq!(allowed, [[false, false], [true, false], [true, true]]);
    }
}
