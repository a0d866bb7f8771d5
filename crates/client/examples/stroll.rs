//! Logs in, puts a lamp down, and walks away until it is out of sight.

use meridian_client::{Client, Config, Error, News, ObjectId, Place, Pose};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    stroll(&std::env::args().nth(1).unwrap_or("ws://127.0.0.1:7400".into())).await
}

pub(crate) async fn stroll(server: &str) -> Result<(), Error> {
    let (me, lamp) = (ObjectId(9_000_001), ObjectId(9_000_002));
    let here = Pose { place: Place::new(10_000, 10_000, 0), size_mm: 1800, ..Pose::default() };
    let client = Client::log_in(Config::new([server]), me, here, b"Ada").await?;
    let mut listener = client.listen();

    client.create(lamp, Pose { size_mm: 400, ..here }, b"lamp").await?;
    loop {
        match listener.next().await? {
            News::Enter(object) if object.id == lamp => {
                println!("I see a {}", String::from_utf8_lossy(&object.data));
                client.move_to(me, Place::new(200_000, 10_000, 0)).await?;
            }
            News::Leave(id) if id == lamp => break,
            _ => {}
        }
    }
    println!("It is out of sight");
    client.delete(lamp).await?;
    client.log_out().await
}
