//! The cases of `sdk/oversized.txt`, which the tests of every SDK read, and those that only Rust can write.

use meridian_client::{
    Account, Area, Change, Client, Data, DealPart, Edit, Error, Expected, Extras, Garment, Layer,
    ObjectId, Patch, Refusal, RegionId, RulesPatch,
};

use crate::town::*;

const CUP: ObjectId = ObjectId(2);

fn creation(fill: impl FnOnce(&mut Extras)) -> Change {
    let mut data = Data::default();
    data.edit_extras(fill);
    Change { id: ObjectId(3), edit: Edit::Create(person(HERE), data), expected: None }
}

async fn ask(client: &Client, kind: &str, size: usize) -> Result<(), Error> {
    let text = "x".repeat(size);
    let (bytes, name) = (text.as_bytes(), Some(Account::from(&*text)));
    let area = Area { min: [0, 0], max: [1000, 1000] };
    let part = |id| DealPart { id: ObjectId(id), ..DealPart::default() };
    match kind {
        "data" => client.create(ObjectId(3), person(HERE), bytes).await.map(drop),
        "event" => client.emit(CUP, bytes, None).await.map(drop),
        "property" => client.set_properties(CUP, &[(0, bytes)]).await.map(drop),
        "private" => client.update(CUP, Patch::of_private([(0, bytes)])).await.map(drop),
        "expected" => {
            let private = [(0, bytes)].into_iter().collect();
            client
                .update_if(CUP, Expected { private, ..Expected::default() }, Patch::default())
                .await
                .map(drop)
        }
        "expected-owner" => {
            let expected = Expected { owner: Some(name), ..Expected::default() };
            client.update_if(CUP, expected, Patch::default()).await.map(drop)
        }
        "garment" => {
            let garment = Garment { size_mm: 1, data: bytes.into(), ..Garment::default() };
            client.put_on(CUP, [(0, garment)].into_iter().collect()).await.map(drop)
        }
        "layers" => {
            let layers = (1..=size as u32).map(Layer).collect();
            client.write(creation(|it| it.settings.layers = layers)).await.map(drop)
        }
        "owner" => {
            let rules = RulesPatch { owner: Some(name), ..RulesPatch::default() };
            client.set_rules(CUP, rules).await.map(drop)
        }
        "first-owner" => {
            client.write(creation(|it| it.rules.edit(|it| it.owner = name))).await.map(drop)
        }
        "banned" => client.ban(&text, 0, "").await,
        "reason" => client.ban("eve", 0, &text).await,
        "tenant" => client.set_parcel(area, &[&text]).await,
        "tenants" => client.set_parcel(area, &vec!["ada"; size]).await,
        "deal" => client.transact(&text, vec![part(CUP.0)]).await,
        "parts" => client.transact("sale", (1..=size as u64).map(part).collect()).await,
        "part" => {
            let patch = Patch::of_private([(0, bytes)]);
            client.transact("sale", vec![DealPart { patch, ..part(CUP.0) }]).await
        }
        "call" => client.call(bytes).await.map(drop),
        "message" => client.send("ada", bytes).await,
        "addressee" => client.send(&*text, b"").await,
        "region" => client.scan(RegionId(size as u32)).await.map(drop),
        _ => panic!("{kind} is no kind of request"),
    }
}

#[tokio::test]
async fn an_oversized_request_is_refused_by_name_and_the_session_goes_on() {
    let town = Town::start(1);
    let client = town.connect().await;
    client.create(CUP, person(HERE), b"").await.unwrap();
    let table = include_str!("../../../../sdk/oversized.txt");
    for case in table.lines().filter(|it| !it.starts_with('#')) {
        let [kind, size, refusal] = Vec::from_iter(case.split(' '))[..] else { panic!("{case}") };
        let name = match soon(ask(&client, kind, size.parse().unwrap())).await {
            Err(Error::Refused(it)) => format!("{it:?}"),
            Err(Error::Deal(it)) => format!("{:?}", it.refusal),
            Err(Error::Talk(it)) => format!("{it:?}"),
            other => panic!("{case}: {other:?}"),
        };
        assert_eq!(name.to_uppercase(), refusal.replace('_', ""), "{case}");
        client.read(CUP).await.unwrap();
    }
    client.log_out().await.unwrap();
}

#[tokio::test]
async fn a_login_with_an_illegal_id_is_refused_by_name() {
    let town = Town::start(1);
    for id in [0, 1 << 53].map(ObjectId) {
        let login = soon(Client::log_in(town.config(), id, person(HERE), b"")).await;
        assert_eq!(login.err(), Some(Refusal::BadId.into()));
    }
}
