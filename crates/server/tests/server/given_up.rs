//! Servers that learn from a peer of a forced recovery which their directory hasn't told them of.

use std::{
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use meridian_placement::{Halt, Map};
use meridian_protocol::split_message;
use meridian_world::{RegionId, Version};

use crate::kit::*;

#[test]
fn servers_acknowledge_nothing_while_they_wait_for_their_directory_to_list_a_recovery() {
    let (remember, remembered) = mpsc::channel();
    let mut cluster = Cluster::start(3, |config| {
        let remember = remember.clone();
        config.remember_recovery = Box::new(move |_, identity| _ = remember.send(identity));
    });
    let mut writer = cluster.join(hello(0));
    assert_eq!(writer.write(create(1, 10)), Ok(Version(1)));
    let mut later = Map::clone(&cluster.map);
    later.history.add_recovery(9, 1, &[RegionId(0)]);
    let recovered = cluster.servers.remove(later.placement[0][2].0 as usize);
    recovered.set_map(Arc::new(later.clone()));
    // Many turns of each host, in the first few of which the news crosses.
    for _ in 0..50 {
        for server in cluster.servers.iter().chain([&recovered]) {
            server.probe().with_host(|_| ());
        }
        thread::sleep(Duration::from_millis(2));
    }
    writer.submit([go(1, 20)]);
    while let Some(message) = writer.socket.read().ok().filter(|it| !it.is_close()) {
        if message.is_binary() {
            let notice = split_message(&message.into_data()).unwrap().0;
            assert!(notice.answers().flatten().all(|answer| answer.1.is_err()));
        }
    }
    assert_eq!(remembered.try_recv(), Ok(later.history.identity()));
    for server in cluster.servers {
        while server.is_running() {
            thread::sleep(Duration::from_millis(20));
        }
        assert!(matches!(server.stop().unwrap_err().downcast(), Ok(Halt::PassedOver { .. })));
    }
}
