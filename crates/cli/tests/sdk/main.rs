//! The Rust SDK against clusters of real processes.

mod attachments;
mod avatars;
mod bad_input;
mod conditions;
mod economy;
mod events;
mod failures;
mod imported_rules;
mod instances;
mod journal;
mod layers;
mod objects;
mod observer;
mod oversized;
mod rules;
#[path = "../../../client/examples/stroll.rs"]
#[expect(dead_code, reason = "its main is not this one")]
mod stroll;
mod talk;
mod town;

#[tokio::test]
async fn the_example_in_the_guide_runs() {
    let example = include_str!("../../../client/examples/stroll.rs");
    assert!(
        include_str!("../../../../docs/building/sdk.md").contains(example),
        "copy it into docs/building/sdk.md"
    );
    let town = town::Town::start(1);
    town::soon(stroll::stroll(&town.cluster.urls()[0])).await.unwrap();
}
