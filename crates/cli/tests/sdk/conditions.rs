//! The cases of `sdk/conditions.txt`, which the tests of every SDK read.

use meridian_client::{
    Account, Change, Data, DealPart, Edit, Error, Expected, ObjectId, Patch, Properties, Refusal,
};

use crate::town::*;

fn values(text: Option<&str>) -> Properties {
    [(0, text.unwrap_or_default().as_bytes())].into_iter().collect()
}

#[tokio::test]
async fn a_condition_means_what_it_does_in_every_other_sdk() {
    let town = Town::start(1);
    let client = town.connect().await;
    let cases = include_str!("../../../../sdk/conditions.txt").lines();
    for (id, case) in (1..).map(ObjectId).zip(cases.filter(|it| !it.starts_with('#'))) {
        let words = Vec::from_iter(case.split(' ').map(|it| Some(it).filter(|&it| it != "-")));
        let [Some(kind), has, expects, Some(outcome)] = words[..] else { panic!("{case}") };
        let mut data = Data::default();
        if has.is_some() {
            data.edit_extras(|it| {
                it.properties = values(has);
                it.rules.edit(|it| (it.owner, it.private) = (has.map(Account::from), values(has)));
            });
        }
        let edit = Edit::Create(person(HERE), data);
        client.write(Change { id, edit, expected: None }).await.unwrap();

        let mut expected = Expected::default();
        match kind {
            "owner" => expected.owner = Some(expects.map(Account::from)),
            "property" => expected.properties = values(expects),
            "private" => expected.private = values(expects),
            _ => {}
        }
        let updated = client.update_if(id, expected.clone(), Patch::default()).await.map(drop);
        let dealt = client.transact(case, vec![DealPart { id, expected, ..<_>::default() }]).await;
        let dealt =
            dealt.map_err(|it| if let Error::Deal(it) = it { it.refusal.into() } else { it });
        let outcome = if outcome == "OK" { Ok(()) } else { Err(Refusal::WrongValue.into()) };
        assert_eq!([&updated, &dealt], [&outcome; 2], "{case}");
    }
}
