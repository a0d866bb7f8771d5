//! When a batch is sent again, and when it isn't.

use super::*;

fn made() -> Vec<Answer> {
    vec![Answer::Changed(Ok(Version(1)), LAND.home_of(PARENT))]
}

#[test]
fn a_region_that_is_only_slow_is_sent_nothing_twice() {
    let mut stage = Stage::new(None);
    let ([creation], mut probes) = (stage.flush(), Vec::new());
    for _step in 0..1000 {
        stage.now = stage.now + timing::STEP;
        for (.., command) in stage.gateway.flush((stage.now, Stamp(0)), &mut stage.front) {
            let Command::Serve(probe) = command else { panic!("{command:?}") };
            assert_eq!(probe.requests, []);
            probes.push(probe);
        }
    }
    assert!((1..=10).contains(&probes.len()), "{} probes in 20 s", probes.len());
    stage.answer(&creation, made());
    probes.iter().for_each(|probe| stage.answer(probe, Vec::new()));
    let [] = stage.flush();
    assert_eq!(stage.front.replies, [(1, true)]);
}

#[test]
fn a_batch_is_sent_again_once_a_probe_has_overtaken_it() {
    let mut stage = Stage::new(None);
    let [lost] = stage.flush();
    stage.now = stage.now + timing::FIRST_BATCH_PATIENCE;
    let [probe] = stage.flush();
    stage.answer(&probe, Vec::new());
    let [copy] = stage.flush();
    assert_eq!(copy.requests, lost.requests);
}

#[test]
fn or_at_once_if_a_later_batch_has() {
    let mut stage = Stage::new(None);
    let [lost] = stage.flush();
    let neighbour = (2..).map(ObjectId).find(|&it| LAND.home_of(it) == LAND.home_of(PARENT));
    stage.submit(2, neighbour.unwrap(), Edit::Create(Pose::default(), Data::default()));
    let [later] = stage.flush();
    stage.answer(&later, made());
    let [copy] = stage.flush();
    assert_eq!(copy.requests, lost.requests);
}
