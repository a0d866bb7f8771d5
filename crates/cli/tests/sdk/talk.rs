//! Calls and messages, between clients of different servers.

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
