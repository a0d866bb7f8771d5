//! Booking a crowd ahead.

use crate::stage::{Stage, assert_says, eventually};

/// The servers that are ready for the booked crowd.
fn team(stage: &mut Stage) -> Vec<usize> {
    let crowds = stage.cluster.status().unwrap().crowds;
    let ready = crowds.iter().flat_map(|it| &it.team).filter(|(_, share)| share.is_ready);
    ready.map(|(server, _)| server.0 as usize).collect()
}

#[test]
fn a_booked_crowd_has_its_team_until_that_is_cancelled_even_if_its_regions_owner_dies() {
    let mut stage = Stage::new(4);
    assert_says(&stage.run("book --at 0,0 --viewers 20000").unwrap(), "Booked region 0");
    eventually("all servers are in the team", || team(&mut stage).len() == 4);
    let status = stage.run("status").unwrap();
    assert_says(&status, "region 0 (column 0, row 0), booked for 20000: 0 viewers on 4 servers");

    let owner = stage.cluster.status().unwrap().regions[0].owner.unwrap().0 as usize;
    stage.cluster.kill(owner);
    let newcomer = stage.cluster.add(Default::default()).unwrap();
    eventually("the next decider enlists a new server", || team(&mut stage).contains(&newcomer));

    stage.run("book --at 0,0 --cancel").unwrap();
    eventually("the helpers have gone", || stage.cluster.status().unwrap().crowds.is_empty());
}

#[test]
fn a_booking_off_the_land_or_for_nobody_is_refused_and_stores_nothing() {
    let mut stage = Stage::new(1);
    for (words, complaint) in [
        ("--at 0,99999999 --viewers 5", "off the land"),
        ("--at 7 --viewers 5", "as X,Y"),
        ("--at 0,0 --viewers 0", "--viewers"),
        ("--at 0,0", "--viewers"),
    ] {
        assert_says(&stage.run(&format!("book {words}")).unwrap_err(), complaint);
    }
    assert_eq!(stage.cluster.status().unwrap().crowds, []);
}
