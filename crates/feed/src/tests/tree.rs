//! How deliveries are bundled, and who passes them on.

use std::collections::BTreeSet;

use bytes::Bytes;
use meridian_world::{RegionId, ServerId, Stamp};

use crate::{
    Bundle, Delivery, Tree,
    message::{Page, PageKind},
};

/// A delivery for each of so many servers, all with the same 10 kB and with one byte of their own.
fn bundle(servers: u32) -> Bundle {
    let shared = Bytes::from(vec![7; 10_000]);
    let delivery = |server| {
        let mut page = Page::new(RegionId(0), Stamp(1), PageKind::Changes, vec![server as u8]);
        page.parts.push(shared.clone());
        (ServerId(server), Delivery { pages: vec![page], ..Delivery::first(server.into(), 0, 0) })
    };
    Bundle((0..servers).map(delivery).collect())
}

fn tree(forwarders: impl Iterator<Item = (u32, bool)>) -> Tree {
    let mut tree = Tree::new(4);
    tree.set_forwarders(forwarders.map(|(server, is_behind)| (ServerId(server), is_behind)));
    tree
}

fn heads(bundles: &[(ServerId, Bundle)]) -> BTreeSet<u32> {
    bundles.iter().map(|(server, _)| server.0).collect()
}

#[test]
fn every_delivery_arrives_and_no_server_sends_the_shared_events_more_than_four_times() {
    let mut tree = tree((0..256).map(|it| (it, false)));
    let (mut arrived, mut unsent) = (Vec::new(), vec![(bundle(256), 1)]);
    while let Some((bundle, hops)) = unsent.pop() {
        let mut sent_bytes = 0;
        for (to, bundle) in tree.split(bundle) {
            let packet = postcard::to_stdvec(&bundle).unwrap();
            sent_bytes += packet.len();
            let Bundle(mut deliveries) = postcard::from_bytes(&packet).unwrap();
            arrived.extend(deliveries.extract_if(.., |(server, _)| *server == to));
            unsent.push((Bundle(deliveries), hops + 1));
            assert!(hops <= 4);
        }
        assert!(sent_bytes < 50_000, "{sent_bytes}");
    }
    arrived.sort_unstable_by_key(|(server, _)| *server);
    assert_eq!(Bundle(arrived), bundle(256));
}

#[test]
fn a_few_deliveries_go_straight_to_their_servers_and_so_do_many_that_nobody_can_pass_on() {
    assert_eq!(tree((0..2).map(|it| (it, false))).split(bundle(4)).len(), 4);
    assert_eq!(tree(std::iter::empty()).split(bundle(9)).len(), 9);
}

#[test]
fn servers_that_are_behind_pass_nothing_on_while_there_are_others() {
    let mut some = tree((0..12).map(|it| (it, it < 8)));
    assert_eq!(heads(&some.split(bundle(16))), (8..12).collect());
    assert_eq!(tree((0..16).map(|it| (it, true))).split(bundle(16)).len(), 4);
}

#[test]
fn a_server_seldom_depends_on_the_same_one_twice_running() {
    let mut tree = tree((0..16).map(|it| (it, false)));
    let has_ours = |(_, bundle): &(ServerId, Bundle)| bundle.0.iter().any(|it| it.0 == ServerId(0));
    let ways = (0..1000).map(|_| tree.split(bundle(16)).into_iter().find(has_ours).unwrap().0);
    let ways = Vec::from_iter(ways.filter(|&server| server != ServerId(0)));
    assert!(ways.windows(2).filter(|it| it[0] == it[1]).count() < 100);
}
