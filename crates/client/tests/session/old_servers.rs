//! Servers that are older than 0.3.0, and skip the fields that it added. The TypeScript SDK has the same stories.

use meridian_client::{CloseReason, Error, Session};
use meridian_protocol::wire::{self, Notice, request::Kind};
use meridian_world::{
    Area, Change, Edit, Expected, ExtrasPatch, Filter, Layer, Parcel, Patch, Proviso, Reserved,
    RulesPatch, Ruling,
};

use crate::stage::*;

type Request = fn(&mut Session<Ids>) -> Result<u64, Error>;

fn update(patch: Patch) -> Change {
    Change { edit: Edit::Update(patch), ..step_to(0) }
}

/// Whether an old server would close the connection before it had read any change, scan or rule.
fn is_guarded(stage: &mut Stage, url: &str) -> bool {
    let first = stage.inbox(url).into_iter().find(|it| !matches!(it, Kind::Watch(_)));
    matches!(first, Some(Kind::Journal(_)))
}

#[test]
fn an_old_server_ends_the_session_before_it_can_misread_a_request() {
    let requests: [Request; 6] = [
        |it| it.submit(update(Patch::of_private([(0, b"100")]))),
        |it| it.submit_with(step_to(1), Proviso::Expected(Expected::default())),
        |it| it.find(&Filter { layer: Some(Layer(7)), ..Filter::default() }),
        |it| it.read_avatar(AVATAR),
        |it| {
            let reserved = Some(Reserved { deletion: true, ..Reserved::NONE });
            let rules = RulesPatch { reserved, ..RulesPatch::default() };
            it.submit(update(ExtrasPatch { rules, ..ExtrasPatch::default() }.into()))
        },
        |it| {
            let area = Area { min: [0, 0], max: [9, 9] };
            it.rule(Ruling::Parcel(Parcel { area, accounts: None, only_layer: Some(Layer(7)) }))
        },
    ];
    for request in requests {
        let mut stage = Stage::connected();
        request(&mut stage.session).unwrap();
        assert!(is_guarded(&mut stage, "a"));
        let refused = wire::Scanned { refusal: wire::Refusal::OffLand.into(), ..<_>::default() };
        stage.say("a", Notice { scans: vec![refused], ..Notice::default() });
        assert_eq!(stage.events(), []);

        stage.hang_up("a");
        stage.wait(100);
        stage.welcome("b");
        assert!(is_guarded(&mut stage, "b"));
        let mut farewell = close(CloseReason::Malformed, 0);
        farewell.close.as_mut().unwrap().message =
            "a request is empty, or of an unknown kind".into();
        stage.say("b", farewell);
        assert!(stage.session.end().unwrap().to_string().contains("upgrade the servers"));
    }
}

#[test]
fn an_old_server_still_gets_what_it_knows() {
    let mut stage = Stage::connected();
    stage.walk(1);
    assert!(!is_guarded(&mut stage, "a"));
}

#[test]
fn a_server_without_rules_acknowledges_none_whether_it_is_sent_before_or_after_the_welcome() {
    let rules = RulesPatch { owner: Some(None), ..RulesPatch::default() };
    let change = update(ExtrasPatch { rules, ..ExtrasPatch::default() }.into());
    let mut first_release = welcome();
    first_release.welcome.as_mut().unwrap().features = 0;
    let [mut early, mut late] = [(); 2].map(|()| Stage::new(&["a"]));
    early.session.submit(change.clone()).unwrap();
    for stage in [&mut early, &mut late] {
        stage.greet("a");
        stage.say("a", first_release.clone());
    }
    assert!(early.session.end().unwrap().to_string().contains("upgrade the servers"));
    late.session.submit(change).unwrap();
    assert!(is_guarded(&mut late, "a"));
}
