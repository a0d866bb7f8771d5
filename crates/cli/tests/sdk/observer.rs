//! An observer runs inside the client's own tasks, so it can stand in for a bug in those.

use meridian_client::{
    Change, Client, Config, Data, Edit, Error, News, ObjectId, Observer, Pose, Version, World,
};

use crate::town::*;

struct Faulty;

impl Observer for Faulty {
    fn on_welcome(&mut self, _: &World, _: u32) {}
    fn on_move(&mut self, _: ObjectId, _: Version, _: Pose) {}
    fn on_frame(&mut self, _: Version) {}
    fn on_end(&mut self, _: &Error) {}

    fn on_news(&mut self, news: News) {
        assert!(matches!(news, News::Status(_)), "this panic is part of the test");
    }
}

#[tokio::test]
async fn a_panic_in_the_middle_of_a_frame_ends_the_session() {
    let (town, me) = (Town::start(1), ObjectId(1));
    let config = Config { avatar: Some((me, HERE)), ..town.config() };
    let client = soon(Client::connect_observed(config, Faulty)).await.unwrap();
    let mut listener = client.listen();
    let edit = Edit::Login(person(HERE), Data::default());
    drop(client.write(Change { id: me, edit, expected: None }));
    let end = async {
        loop {
            if let Err(error) = listener.next().await {
                return error;
            }
        }
    };
    assert_eq!(soon(end).await, Error::Panicked);
}
