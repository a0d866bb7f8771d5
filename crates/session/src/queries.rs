//! One connection's reads, scans, finds and cuts, and its reads of journals.

mod reading;

use meridian_access::Grant;
use meridian_gateway::{ConnectionId, Subject};
use meridian_protocol::wire;
use meridian_region::{Answer, Operation};
use meridian_world::{
    CutRequest, Filter, JournalRequest, Land, Moment, ObjectId, Refusal, RegionId, Viewpoint,
};

use crate::{
    Context, Outlet, SessionCounters,
    client::Client,
    context::Shared,
    farewell::Farewell,
    finds::{Finds, REPORTS_A_STEP},
    line::Line,
    query::Query,
    requests::Requests,
    scans::{Report, Scans},
    sight_checks::SightChecks,
};

#[derive(Default)]
pub(crate) struct Queries {
    sight_checks: SightChecks,
    scans: Scans,
    finds: Option<Box<Finds>>,
}

impl Queries {
    pub fn read(
        &mut self,
        wire::Read { request, id }: wire::Read,
        client: &mut Client,
        cx: &mut Context,
        shared: &mut Shared,
    ) -> Result<(), Farewell> {
        client.requests.begin_read(client.notice)?;
        let (id, grant) = (ObjectId(id), client.who.grant());
        let to = (client.id, Subject::Object(id));
        if grant.may_scan() {
            cx.ask(to, (request, Query::ReadWithRevocations(id)), None);
        } else if grant.may_read(id) {
            cx.ask(to, (request, Query::Read(id)), None);
        } else if let Some(viewing) = client.viewing() {
            self.sight_checks.push(cx.now, request, id);
            viewing.ask_if_seen((id, cx.now), shared);
        } else {
            refuse_read(request, Refusal::Forbidden, client, &mut shared.counters);
        }
        Ok(())
    }

    pub fn scan(
        &mut self,
        wire::Scan { request, region, cut, filter }: wire::Scan,
        client: &mut Client,
        cx: &mut Context,
        shared: &mut Shared,
    ) -> Result<(), Farewell> {
        let region = RegionId(region);
        if let Some(filter) = filter {
            return self.find((request, filter.into()), client, cx, shared);
        } else if !cx.map.world.land.has(region) {
            return Err(Farewell::malformed("a Scan names a region that is not on the land"));
        }
        let cut = cut.map(CutRequest::try_from).transpose()?;
        if region != CutRequest::COORDINATOR && !matches!(cut, None | Some(CutRequest::Read(..))) {
            return Err(Farewell::malformed("only a cut's READ may name any region but 0"));
        }
        client.requests.begin_read(client.notice)?;
        if !client.who.grant().may_scan() {
            refuse_scan(request, Refusal::Forbidden, client, &mut shared.counters);
        } else if let Some(cut) = cut {
            cx.ask((client.id, Subject::Region(region)), (request, Query::Cut(cut)), None);
        } else {
            self.scans.add(region, request);
            self.scans.ask(client.id, cx);
        }
        Ok(())
    }

    fn find(
        &mut self,
        (request, filter): (u64, Filter),
        client: &mut Client,
        cx: &mut Context,
        shared: &mut Shared,
    ) -> Result<(), Farewell> {
        client.requests.begin_read(client.notice)?;
        let admission =
            if client.who.grant().may_scan() { filter.validate() } else { Err(Refusal::Forbidden) };
        if let Err(refusal) = admission {
            refuse_scan(request, refusal, client, &mut shared.counters);
        } else {
            self.finds.get_or_insert_default().add(request, filter);
            self.send_finds_on(client.id, cx);
        }
        Ok(())
    }

    /// Nothing is kept of such a read, since the reader has the cursor.
    pub fn read_journal(
        asked: &wire::Journal,
        client: &mut Client,
        cx: &mut Context,
        shared: &mut Shared,
    ) -> Result<(), Farewell> {
        client.requests.begin_read(client.notice)?;
        let to = (client.id, Subject::Region(RegionId(asked.region)));
        match journal_request(asked, client.who.grant(), &cx.map.world.land) {
            Ok(JournalRequest::Read(after)) => {
                cx.ask(to, (asked.request, Query::ReadJournal(after)), None)
            }
            Ok(JournalRequest::Keep(_)) => unreachable!("a size goes to the gate"),
            Err(why) => refuse_scan(asked.request, why, client, &mut shared.counters),
        }
        Ok(())
    }

    pub fn send_finds_on(&mut self, from: ConnectionId, cx: &mut Context) {
        let (land, has_owner) = (&cx.map.world.land, |region| cx.gateway.has_owner(region));
        let questions = self.finds.as_mut().map(|it| it.take_questions(cx.now, land, has_owner));
        for (subject, number, query) in questions.into_iter().flatten() {
            cx.ask((from, subject), (number, query), None);
        }
    }

    /// Whether it needs [`Self::tend`] in the next step.
    #[inline]
    pub fn is_busy(&self) -> bool {
        self.scans.is_busy() || self.finds.as_ref().is_some_and(|it| it.is_busy())
    }

    /// Asks for the next pages of large scans and of finds, and sends the client some if it has room.
    pub fn tend<O: Outlet>(
        &mut self,
        (from, requests): (ConnectionId, &mut Requests),
        line: &mut Line<O>,
        cx: &mut Context,
        counters: &mut SessionCounters,
    ) {
        self.scans.set_backed_up(line.is_backed_up());
        self.scans.ask(from, cx);
        if !line.is_backed_up()
            && let Some(report) = self.scans.poll_report(line.takes_parts)
        {
            requests.answer_scan(report, &mut line.notice, counters);
            line.speak(cx.now);
        }
        for _ in 0..REPORTS_A_STEP {
            if !line.is_backed_up()
                && let Some(report) = self.finds.as_mut().and_then(|it| it.poll_report())
            {
                requests.answer_scan(report, &mut line.notice, counters);
                line.speak(cx.now);
            }
        }
        self.send_finds_on(from, cx);
    }

    /// Takes the answer to a question, which is `None` if its region has stopped.
    pub fn hear(
        &mut self,
        now: Moment,
        (number, asked): (u64, Operation),
        answer: Option<Answer>,
        client: &mut Client,
        counters: &mut SessionCounters,
    ) {
        let Client { requests, notice, .. } = client;
        match (asked, answer) {
            // A client that may find things has its own reads made with revocations.
            (asked @ (Operation::Find(_) | Operation::Read(_)), answer)
                if let Some(finds) = &mut self.finds =>
            {
                finds.handle_answer(now, number, &asked, answer)
            }
            (Operation::Read(id), answer) => {
                self.finish_read(now, (number, id), answer, client, counters)
            }
            (Operation::ReadWithRevocations(id), Some(Answer::ReadWithRevocations(found))) => {
                requests.answer_services_read((number, id), *found, notice, counters)
            }
            (Operation::ReadWithRevocations(_), _) => {
                refuse_read(number, Refusal::Unavailable, client, counters)
            }
            (Operation::Scan | Operation::ContinueScan(_), answer) => {
                if let Some(report) = self.scans.handle_answer(number, answer) {
                    requests.answer_scan(report, notice, counters);
                }
            }
            (Operation::Cut(_), answer) => requests.answer_cut(number, answer, notice, counters),
            (asked, _) => unreachable!("{asked:?} is no client's query"),
        }
    }

    fn finish_read(
        &mut self,
        now: Moment,
        (request, id): (u64, ObjectId),
        answer: Option<Answer>,
        client: &mut Client,
        counters: &mut SessionCounters,
    ) {
        let is_allowed = self.sight_checks.finish(request, id);
        let Some(Answer::Read(found)) = answer else {
            return refuse_read(request, Refusal::Unavailable, client, counters);
        };
        if !is_allowed
            && client.viewing.is_some()
            && !reading::needs_no_sight(client.who, id, found.as_deref())
        {
            // The player has made the object, but it is another's now. The next review asks its view.
            return self.sight_checks.push(now, request, id);
        }
        let result = reading::judge(client.who, self.sight_checks.eye(), id, found.map(|it| *it));
        client.requests.answer_read(
            request,
            result.as_ref().map_err(|it| *it),
            client.notice,
            counters,
        );
    }

    /// The view has said that it sees `id` `from` there, or doesn't.
    pub fn hear_of_sight(
        &mut self,
        (id, asked): (ObjectId, Moment),
        from: Option<Box<Viewpoint>>,
        client: &mut Client,
        cx: &mut Context,
        counters: &mut SessionCounters,
    ) {
        let near = from.as_ref().map(|from| from.place);
        for request in self.sight_checks.take((id, asked), from) {
            match near {
                Some(_) => {
                    cx.ask((client.id, Subject::Object(id)), (request, Query::Read(id)), near)
                }
                None => refuse_read(request, Refusal::Forbidden, client, counters),
            }
        }
    }

    /// Refuses the reads that have waited too long for the view's word, and asks about the others again.
    pub fn review(&mut self, now: Moment, client: &mut Client, shared: &mut Shared) {
        // A player with no avatar sees nothing.
        let is_blind = client.viewing().is_some_and(|it| it.avatar.is_absent());
        let refusal = if is_blind { Refusal::Forbidden } else { Refusal::Unavailable };
        for request in self.sight_checks.take_overdue(now, is_blind) {
            refuse_read(request, refusal, client, &mut shared.counters);
        }
        if let Some(viewing) = client.viewing() {
            self.sight_checks.objects().for_each(|it| viewing.ask_if_seen(it, shared));
        }
    }
}

/// What a client has `asked` of a journal, if it may read that.
pub(crate) fn journal_request(
    asked: &wire::Journal,
    grant: &Grant,
    land: &Land,
) -> Result<JournalRequest, Refusal> {
    // A journal shows every layer, and private properties, as a scan does.
    if !grant.may_scan() {
        return Err(Refusal::Forbidden);
    }
    let request = asked.asked()?;
    request.validate(RegionId(asked.region), land).map(|()| request)
}

fn refuse_read(request: u64, why: Refusal, client: &mut Client, counters: &mut SessionCounters) {
    client.requests.answer_read(request, Err(why), client.notice, counters);
}

fn refuse_scan(request: u64, why: Refusal, client: &mut Client, counters: &mut SessionCounters) {
    let report = Report { request, result: Err(why), is_last: true };
    client.requests.answer_scan(report, client.notice, counters);
}
