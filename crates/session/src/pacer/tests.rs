use super::*;

const STEP_MS: u64 = 20;
const FULL_BUDGET: u32 = 200_000;
/// All that changes in a tick.
const WHOLE_FRAME_BYTES: usize = 9_000;

/// A view, a link and a game, in steps.
struct Scene {
    pacer: Pacer,
    now_ms: u64,
    round_trip_ms: u64,
    link_bytes_per_ms: f64,
    game_ms: u64,
    /// When the view last wrote, and when the link and the game are next free.
    written_ms: u64,
    link_free_ms: u64,
    game_free_ms: u64,
    is_rationed: bool,
    /// When each reply reaches the server, with the frames that it counts and its ping.
    replies: VecDeque<(u64, u64, u32)>,
}

/// What came of a stretch of time.
#[derive(Debug, Default)]
struct Tally {
    frames: usize,
    bytes: usize,
    replies: usize,
    /// The longest from a frame's writing until the game began on it.
    longest_way_ms: u64,
    was_paced: bool,
}

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

impl Scene {
    fn new(reporting: Reporting, round_trip_ms: u64) -> Self {
        Self {
            pacer: Pacer::new(reporting, ms(round_trip_ms)),
            now_ms: 0,
            round_trip_ms,
            link_bytes_per_ms: 1e6,
            game_ms: 0,
            written_ms: 0,
            link_free_ms: 0,
            game_free_ms: 0,
            is_rationed: false,
            replies: VecDeque::new(),
        }
    }

    fn run(&mut self, seconds: u64) -> Tally {
        let mut tally = Tally::default();
        for _ in 0..seconds * 1000 / STEP_MS {
            self.now_ms += STEP_MS;
            self.read_replies(&mut tally);
            let (now, mut notice) = (Moment(self.now_ms * 1000), Notice::default());
            self.pacer.review(now, &mut notice);
            let since_ms = self.now_ms - self.written_ms;
            if since_ms >= 100 && self.pacer.window(now, false) != Some(0) {
                let budget = self.pacer.budget_bytes_per_s(now).unwrap_or(FULL_BUDGET);
                let bytes =
                    WHOLE_FRAME_BYTES.min(budget as usize * since_ms.min(500) as usize / 1000);
                (self.written_ms, self.is_rationed) = (self.now_ms, bytes < WHOLE_FRAME_BYTES);
                self.pacer.note_frame(now, bytes, &mut notice);
                self.carry(bytes, &mut tally);
            }
            if notice.report || notice.ping != 0 {
                let taken_ms = self.game_free_ms.max(self.now_ms + self.round_trip_ms / 2);
                self.replies.push_back((
                    taken_ms + self.round_trip_ms / 2,
                    self.pacer.sent,
                    notice.ping,
                ));
            }
            tally.was_paced |= self.pacer.is_paced();
        }
        tally
    }

    fn read_replies(&mut self, tally: &mut Tally) {
        while let Some((_, count, ping)) = self.replies.pop_front_if(|it| it.0 < self.now_ms) {
            let count = if ping == 0 { count } else { self.pacer.read_pong(ping).unwrap() };
            let demand = Demand {
                tick: timing::TICK,
                bytes_per_s: FULL_BUDGET,
                is_throttled: self.is_rationed,
            };
            self.pacer.handle_report(Moment(self.now_ms * 1000), count, Some(demand)).unwrap();
            tally.replies += 1;
        }
    }

    fn carry(&mut self, bytes: usize, tally: &mut Tally) {
        let passage_ms = (bytes as f64 / self.link_bytes_per_ms) as u64;
        self.link_free_ms = self.link_free_ms.max(self.now_ms) + passage_ms;
        let begun_ms = self.game_free_ms.max(self.link_free_ms + self.round_trip_ms / 2);
        self.game_free_ms = begun_ms + self.game_ms;
        tally.longest_way_ms = tally.longest_way_ms.max(begun_ms - self.now_ms);
        (tally.frames, tally.bytes) = (tally.frames + 1, tally.bytes + bytes);
    }

    fn assert_recovers(&mut self) {
        (self.link_bytes_per_ms, self.game_ms) = (1e6, 0);
        self.run(2);
        let after = self.run(5);
        assert!(!after.was_paced && after.bytes == 50 * WHOLE_FRAME_BYTES, "{after:?}");
    }
}

#[test]
fn a_client_that_keeps_up_misses_no_frame_and_is_seldom_asked() {
    for (reporting, most_replies) in [(Reporting::Reports, 100), (Reporting::Silent, 40)] {
        for round_trip_ms in [0, 80, 400] {
            let tally = Scene::new(reporting, round_trip_ms).run(30);
            assert!(!tally.was_paced && tally.frames == 300, "{tally:?}");
            assert!(tally.replies <= most_replies, "{tally:?}");
        }
    }
}

#[test]
fn a_narrow_link_is_mostly_filled_and_holds_no_queue() {
    for reporting in [Reporting::Reports, Reporting::Silent] {
        for (round_trip_ms, bytes_per_ms) in
            [(20, 37.5), (80, 37.5), (200, 37.5), (80, 8.0), (80, 85.0)]
        {
            let mut scene = Scene::new(reporting, round_trip_ms);
            scene.run(2);
            scene.link_bytes_per_ms = bytes_per_ms;
            scene.run(20);
            let tally = scene.run(30);
            let case = format!("{round_trip_ms} ms, {bytes_per_ms} kB/s: {tally:?}");
            assert!(tally.longest_way_ms <= round_trip_ms / 2 + 200, "{case}");
            assert!(tally.bytes as f64 >= 0.5 * bytes_per_ms * 30_000.0, "{case}");
            assert!(scene.pacer.is_throttled(), "{case}");
            scene.assert_recovers();
        }
    }
}

#[test]
fn a_game_that_is_slow_with_every_frame_gets_fewer_frames_and_not_emptier_ones() {
    for (round_trip_ms, game_ms) in [(0, 130), (80, 130), (0, 400)] {
        let mut scene = Scene::new(Reporting::Reports, round_trip_ms);
        scene.game_ms = game_ms;
        scene.run(10);
        let tally = scene.run(60);
        assert!(tally.longest_way_ms <= round_trip_ms / 2 + game_ms, "{tally:?}");
        assert!(tally.bytes >= tally.frames * WHOLE_FRAME_BYTES * 3 / 4, "{tally:?}");
        assert!(scene.pacer.is_throttled());
        scene.assert_recovers();
    }
}

#[test]
fn a_hitch_leaves_a_few_frames_to_work_off() {
    let mut scene = Scene::new(Reporting::Reports, 0);
    scene.game_ms = 75;
    scene.run(5);
    scene.game_free_ms = scene.now_ms + 4000;
    assert!(scene.run(4).frames <= 12);
    scene.run(3);
    let tally = scene.run(10);
    assert!(!tally.was_paced && tally.longest_way_ms == 0, "{tally:?}");
}

#[test]
fn a_client_that_reports_nothing_still_has_a_small_frame_in_every_second_until_it_is_given_up() {
    let mut scene = Scene::new(Reporting::Reports, 20);
    scene.run(1);
    scene.round_trip_ms = 1_000_000;
    scene.run(2);
    for _ in 0..10 {
        let tally = scene.run(1);
        assert!((1..=2).contains(&tally.frames) && tally.bytes <= 4000, "{tally:?}");
    }
    assert!(!scene.pacer.has_stopped_reading(Moment(scene.now_ms * 1000), ms(0)));
    assert!(scene.pacer.has_stopped_reading(Moment(30_000_000), ms(0)));
}

#[test]
fn a_client_has_time_for_a_large_frame_that_went_ahead_of_the_one_it_was_asked_to_report() {
    let (mut pacer, at) = (Pacer::new(Reporting::Reports, ms(20)), |it| Moment(0) + ms(it));
    pacer.note_frame(at(0), 100, &mut Notice::default());
    pacer.handle_report(at(20), 1, None).unwrap();
    pacer.note_frame(at(1000), 200_000, &mut Notice::default());
    pacer.note_frame(at(1200), 100, &mut Notice::default());
    pacer.review(at(2000), &mut Notice::default());
    assert!(pacer.is_paced());
    assert_eq!([30_000, 90_000].map(|it| pacer.has_stopped_reading(at(it), ms(0))), [false, true]);
}

#[test]
fn a_client_that_stops_answering_pings_is_not_starved() {
    let mut scene = Scene::new(Reporting::Silent, 20);
    scene.run(5);
    scene.round_trip_ms = 1_000_000;
    assert!(scene.run(12).was_paced);
    assert_eq!(scene.run(20).frames, 200);
}

#[test]
fn a_report_of_frames_that_were_never_sent_is_malformed() {
    assert!(Pacer::new(Reporting::Reports, ms(0)).handle_report(Moment(0), 1, None).is_err());
}

#[test]
fn a_game_that_keeps_up_gets_over_a_hitch_however_much_of_each_tick_it_needs() {
    for game_ms in (20..=75).step_by(5) {
        for (round_trip_ms, hitch_ms) in [(0, 1000), (0, 1030), (30, 600), (80, 1000), (200, 3000)]
        {
            let mut scene = Scene::new(Reporting::Reports, round_trip_ms);
            scene.run(2);
            scene.game_ms = game_ms;
            scene.run(3);
            scene.game_free_ms = scene.now_ms + hitch_ms;
            scene.run(hitch_ms / 1000 + 5);
            let tally = scene.run(10);
            let is_over = tally.bytes == 100 * WHOLE_FRAME_BYTES && !tally.was_paced;
            assert!(is_over, "{game_ms}, {round_trip_ms} and {hitch_ms} ms: {tally:?}");
        }
    }
}
