//! Calls and messages, between clients of different servers.

use std::time::Duration;

use meridian_client::{Client, Config, Error, Failure, News, ObjectId};

use crate::town::*;

const ADA: ObjectId = ObjectId(1);

#[tokio::test]
async fn a_call_is_interrupted_when_its_services_server_dies_and_the_service_then_answers_elsewhere()
 {
    let mut town = Town::start(3);
    let urls = town.cluster.urls();
    let config = Config { follows_view: false, ..Config::new([&urls[0]]) };
    let (ada, mut adas_news) = town.log_in_with(config, ADA, HERE).await;
    assert_eq!(soon(ada.call(b"anybody?")).await, Err(Error::Talk(Failure::NoListener)));

    let shop = soon(Client::connect(Config::new([&urls[1]]))).await.unwrap();
    let mut calls = shop.listen();
    shop.set_takes_calls(true);
    // The offer has reached Ada's server by the time that this has.
    soon(shop.send(ADA, b"we are open")).await.unwrap();
    until(&mut adas_news, |news| *news == News::Message(b"we are open".into())).await;
    assert_eq!(soon(shop.send(ObjectId(2), b"")).await, Err(Error::Talk(Failure::NoListener)));

    let unanswered = ada.call(b"first");
    until(&mut calls, |news| matches!(news, News::Called(_))).await;
    let server = town.server_of(&shop);
    town.cluster.kill(server);
    assert_eq!(soon(unanswered).await, Err(Error::Talk(Failure::Interrupted)));

    while soon(shop.send(ADA, b"open again")).await.is_err() {}
    let answer = ada.call(&[7; 4096]);
    let heard = until(&mut calls, |news| matches!(news, News::Called(_))).await;
    let Some(News::Called(call)) = heard.last() else { unreachable!() };
    assert_eq!((call.avatar, &call.payload[..]), (Some(ADA), &[7; 4096][..]));
    shop.reply(call.id, b"sold").unwrap();
    assert_eq!(soon(answer).await, Ok(b"sold".into()));
}

#[tokio::test]
async fn a_message_that_comes_before_the_game_listens_is_kept_for_it() {
    let town = Town::start(1);
    let ada = soon(Client::log_in(town.config(), ADA, person(HERE), b"")).await.unwrap();
    let post = town.connect().await;
    soon(post.send(ADA, b"early")).await.unwrap();
    soon(ada.read(ADA)).await.unwrap();
    let mut news = ada.listen();
    soon(post.send(ADA, b"late")).await.unwrap();
    let heard = until(&mut news, |news| matches!(news, News::Message(_))).await;
    assert_eq!(heard.last(), Some(&News::Message(b"early".into())));
}

#[tokio::test]
async fn a_service_that_replies_and_ends_with_its_runtime_loses_no_reply() {
    let town = Town::start(1);
    let ((ada, mut news), config) = (town.log_in(ADA, HERE).await, town.config());
    let keep_shop = async {
        let shop = Client::connect(config).await.unwrap();
        let (mut news, mut calls) = (shop.listen(), Vec::new());
        shop.set_takes_calls(true);
        shop.send(ADA, b"we are open").await.unwrap();
        while calls.len() < 10 {
            if let News::Called(call) = news.next().await.unwrap() {
                calls.push(call.id);
            }
        }
        calls.into_iter().for_each(|call| shop.reply(call, b"sold").unwrap());
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    std::thread::spawn(move || runtime.block_on(keep_shop));
    until(&mut news, |news| matches!(news, News::Message(_))).await;
    for call in [(); 10].map(|()| ada.call(b"hat")) {
        assert_eq!(soon(call).await, Ok(b"sold".into()));
    }
}

#[tokio::test]
async fn a_drain_interrupts_no_call() {
    let town = Town::start(4);
    let config = Config { follows_view: false, ..Config::new([&town.cluster.urls()[0]]) };
    let (shop, mut calls) = town.log_in_with(config.clone(), ADA, HERE).await;
    let caller = soon(Client::connect(config)).await.unwrap();
    shop.set_takes_calls(true);
    soon(shop.read(ADA)).await.unwrap();
    let (answer, first) = (caller.call(b"hat"), shop.server());
    let heard = until(&mut calls, |news| matches!(news, News::Called(_))).await;
    let Some(News::Called(call)) = heard.last() else { unreachable!() };
    town.cluster.drain(&[0]).unwrap();
    soon(async {
        while [&shop, &caller].iter().any(|it| it.server() == first) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
    shop.reply(call.id, b"sold").unwrap();
    assert_eq!(soon(answer).await, Ok(b"sold".into()));
}

#[tokio::test]
async fn a_service_that_closes_leaves_the_calls_that_no_listener_has_had_to_another() {
    let town = Town::start(1);
    let [old, new] = [town.connect().await, town.connect().await];
    let [mut old_news, mut new_news] = [old.listen(), new.listen()];
    let is_call = |news: &News| matches!(news, News::Called(_));
    old.set_takes_calls(true);
    _ = soon(old.read(ADA)).await;
    let [read, unread] = [new.call(b"read"), new.call(b"unread")];
    // A read's answer follows whatever was sent before it.
    _ = (soon(new.read(ADA)).await, soon(old.read(ADA)).await);
    until(&mut old_news, is_call).await;
    new.set_takes_calls(true);
    _ = soon(new.read(ADA)).await;
    old.set_takes_calls(false);
    old.close().await;
    assert_eq!(soon(read).await, Err(Error::Talk(Failure::Interrupted)));
    while let Ok(news) = old_news.next().await {
        assert!(!is_call(&news), "{news:?}");
    }
    let Some(News::Called(call)) = until(&mut new_news, is_call).await.pop() else {
        unreachable!()
    };
    new.reply(call.id, &call.payload).unwrap();
    assert_eq!(soon(unread).await, Ok(b"unread".into()));
}
