//! Deals, rulings and the journals' size are fenced as changes are, and a late copy of one undoes nothing.

use meridian_region::{Region, keeper_of};
use meridian_world::{Ban, Deal, DealPart, Expected, Ruling};

use super::*;
use crate::scenario::{hostile::Deed, journal::AMPLE_BYTES};

/// The first client is a shop, whose links stall for this time.
const SHOP: usize = 0;
const STALL_MS: [u64; 2] = [2000, 9000];
const HEIR: usize = 1;

fn painting(colour: &str) -> Patch {
    Patch { data: Some(Data::from(colour.as_bytes()).bytes().clone()), ..Patch::default() }
}

/// The shop has an avatar in the first region, and a lamp in the second. Returns the lamp.
fn open_shop(scenario: &mut Scenario, regions: [RegionId; 2]) -> ObjectId {
    let avatar = scenario.ids_of(regions[0]).next().unwrap();
    let lamp = scenario.ids_of(regions[1]).next().unwrap();
    let mut shop = Role::viewer(after_opening(0), avatar, spot(regions[0], 0));
    shop.create(after_opening(0), lamp, spot(regions[1], 0), 1000);
    scenario.roles.push(shop);
    lamp
}

fn stall_shop(scenario: &mut Scenario) {
    let [from, to] = STALL_MS.map(after_opening);
    scenario.faults.push((from..to, Fault::StalledClients { one_in: usize::MAX }));
}

/// While the shop is stalled, its heir takes the avatar over, and paints the lamp blue.
fn with_a_takeover(luck: u64) -> (Scenario, ObjectId) {
    let mut scenario = Scenario::strip(2, 3, luck);
    let lamp = open_shop(&mut scenario, [RegionId(0), RegionId(1)]);
    let (avatar, place) = scenario.roles[SHOP].avatar.unwrap();
    let mut heir = Role::viewer(after_opening(3000), avatar, place);
    heir.submit(after_opening(3500), lamp, Edit::Update(painting("blue")));
    scenario.roles.push(heir);
    stall_shop(&mut scenario);
    (scenario, lamp)
}

fn played_until(scenario: &Scenario, ms: u64) -> Simulation<'_> {
    let mut simulation = Simulation::new(scenario);
    simulation.clients.told = Some(Default::default());
    simulation.open();
    simulation.play_until(after_opening(ms));
    simulation
}

impl Simulation<'_> {
    fn paint_red_by_a_deal(&mut self, id: ObjectId) {
        let part = DealPart { id, expected: Expected::default(), patch: painting("red") };
        let deal = Deal { id: "paint".into(), parts: vec![part] };
        self.clients.session_mut(SHOP).unwrap().transact(&deal).unwrap();
        self.flush_client(SHOP);
    }

    fn ban_eve(&mut self) {
        let ban = Ban { account: "eve".into(), until_s: Ban::FOR_GOOD_S, reason: String::new() };
        self.do_deed(SHOP, &self.scenario.roles[SHOP], Deed::Rule(Ruling::Ban(ban)));
        self.flush_client(SHOP);
    }

    fn set_journals(&mut self, client: usize, bytes: u64) {
        self.keep_journal(client, bytes);
        self.flush_client(client);
    }

    fn count_regions(&self, is_counted: impl Fn(&Region) -> bool) -> usize {
        let hosts = self.servers.iter().flat_map(|server| &server.process).map(|it| &it.host);
        hosts.flat_map(|host| host.owned_regions()).filter(|it| is_counted(it)).count()
    }

    fn colour_of(&self, id: ObjectId) -> String {
        String::from_utf8_lossy(self.commits.stock.object(id).unwrap().data.bytes()).into()
    }

    #[track_caller]
    fn assert_shop_was_told(&self, words: &str) {
        let told = Vec::from_iter(self.clients.told.iter().flatten().filter(|it| it.0 == SHOP));
        assert!(told.iter().any(|it| it.1.contains(words)), "{words} is not among {told:#?}");
    }
}

#[test]
fn a_superseded_session_makes_no_deal_and_sets_no_ban_and_no_journal() {
    for luck in 0..4 {
        let (scenario, lamp) = with_a_takeover(luck);
        let mut simulation = played_until(&scenario, 8000);
        simulation.paint_red_by_a_deal(lamp);
        simulation.ban_eve();
        simulation.set_journals(SHOP, AMPLE_BYTES);
        simulation.hang_up(SHOP);
        simulation.play_until(after_opening(15_000));
        simulation.assert_shop_was_told("Superseded");
        assert_eq!(simulation.colour_of(lamp), "blue");
        assert_eq!(simulation.count_regions(|it| it.has_bans() || it.keeps_a_journal()), 0);
    }
}

#[test]
fn a_superseded_session_that_resends_a_deal_is_told_that_it_was_made() {
    for luck in 0..4 {
        let (scenario, lamp) = with_a_takeover(luck);
        let mut simulation = played_until(&scenario, STALL_MS[0] - 3);
        simulation.paint_red_by_a_deal(lamp);
        simulation.play_until(after_opening(2900));
        assert_eq!(simulation.colour_of(lamp), "red");
        simulation.hang_up(SHOP);
        simulation.play_until(after_opening(15_000));
        simulation.assert_shop_was_told("outcome: Ok(())");
        assert!(!simulation.clients.is_running(SHOP) && simulation.clients.is_running(HEIR));
        assert_eq!(simulation.colour_of(lamp), "blue");
    }
}

#[test]
fn a_session_that_keeps_its_avatar_through_a_stall_makes_all_that_it_sent_meanwhile() {
    let (mut scenario, lamp) = with_a_takeover(0);
    scenario.roles.truncate(HEIR);
    let mut simulation = played_until(&scenario, 8000);
    simulation.paint_red_by_a_deal(lamp);
    simulation.ban_eve();
    simulation.set_journals(SHOP, AMPLE_BYTES);
    simulation.hang_up(SHOP);
    simulation.play_until(after_opening(15_000));
    assert_eq!(simulation.colour_of(lamp), "red");
    assert_eq!(simulation.count_regions(|it| it.has_bans() && it.keeps_a_journal()), 2);
}

#[test]
fn a_session_whose_avatars_region_has_stopped_has_its_deal_refused() {
    let mut scenario = Scenario::strip(7, 7, 0);
    let (placement, land) = (scenario.placement(), scenario.world.land);
    let victims = |region: RegionId| &placement[region.index()][..2];
    let spares = |stopped, region: RegionId| {
        placement[region.index()].iter().all(|it| !victims(stopped).contains(it))
    };
    let keeper = land.home_of(keeper_of(&"paint".into()));
    let stopped = land.regions().find(|&it| spares(it, keeper)).unwrap();
    let lamp = open_shop(&mut scenario, [stopped, keeper]);
    scenario.roles[SHOP].entrance = Some(placement[keeper.index()][0]);
    scenario.roles[SHOP].ignores_transfers = true;
    scenario.strike(Blow::Kill, victims(stopped), after_opening(1000), Duration::from_secs(30));
    let mut simulation = played_until(&scenario, 4000);
    simulation.paint_red_by_a_deal(lamp);
    simulation.play_until(after_opening(15_000));
    simulation.assert_shop_was_told("outcome: Err(DealRefusal { refusal: Unavailable");
    assert_eq!(simulation.colour_of(lamp), "");
}

#[test]
fn a_burst_of_deals_is_all_made_and_only_a_few_are_pledged_at_once() {
    const DEALS: u64 = 600;
    let mut scenario = Scenario::strip(2, 3, 0);
    scenario.min_log_bytes = 1 << 24;
    open_shop(&mut scenario, [RegionId(0), RegionId(1)]);
    let mut simulation = played_until(&scenario, 1000);
    let mut patch = Patch::of_private([(0, b"10")]);
    patch.extras.get_or_insert_default().rules.is_for_avatar = true;
    for nth in 0..DEALS {
        let pay = |id| DealPart {
            id: ObjectId(1000 + 16 * nth + id),
            patch: patch.clone(),
            ..DealPart::default()
        };
        let deal = Deal { id: format!("pay-{nth}")[..].into(), parts: (0..16).map(pay).collect() };
        simulation.clients.session_mut(SHOP).unwrap().transact(&deal).unwrap();
    }
    simulation.flush_client(SHOP);
    for ms in (1000..3000).step_by(5) {
        simulation.play_until(after_opening(ms));
        let standing = simulation.commits.stock.pledges.all().filter(|it| it.end.is_none());
        assert!(standing.count() <= meridian_world::limits::DEAL_PARTS_AT_ONCE);
    }
    let told = simulation.clients.told.iter().flatten();
    assert_eq!(told.filter(|it| it.1.contains("outcome: Ok(())")).count() as u64, DEALS);
}
