//! Builds a cart, takes a seat in it, is driven across town, and steps off.

use meridian_client::{Client, Config, Error, ObjectId, Offset, Patch, Place, Pose, Rotation};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    ride(&std::env::args().nth(1).unwrap_or("ws://127.0.0.1:7400".into())).await
}

pub(crate) async fn ride(server: &str) -> Result<(), Error> {
    let [me, cart, lamp] = [9_000_091, 9_000_092, 9_000_093].map(ObjectId);
    let here = Pose { place: Place::new(10_000, 10_000, 0), size_mm: 1800, ..Pose::default() };
    let client = Client::log_in(Config::new([server]), me, here, b"Ada").await?;
    let mut listener = client.listen();

    client.create(cart, Pose { size_mm: 4000, ..here }, b"cart").await?;
    let ahead = Pose { place: Offset::new(2000, 0, 900).into(), size_mm: 300, ..Pose::default() };
    client.create_child(lamp, cart, ahead, b"lamp").await?;
    let seat = Offset::new(-1000, 0, 500);
    client.update(me, Patch::attach_at(cart, seat, Rotation::default())).await?;

    // One change moves all three, into another region, and turns them to face north.
    let (place, north) =
        (Place::new(700_000, 10_000, 0), Rotation { yaw: 16_384, pitch: 0, roll: 0 });
    client
        .update(cart, Patch { place: Some(place), rotation: Some(north), ..Patch::default() })
        .await?;
    while client.world_pose(lamp).map(|it| it.place) != Some(Place::new(700_000, 12_000, 900)) {
        listener.next().await?;
    }

    client.update(me, Patch::detach()).await?;
    assert_eq!(client.read(me).await?.pose.place, Place::new(700_000, 9000, 500));
    client.delete_with_children(cart).await?;
    client.log_out().await
}
