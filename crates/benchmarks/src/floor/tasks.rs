//! A tokio task for each connection, all on one thread.

use std::{
    io,
    net::TcpStream,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    task::JoinSet,
    time::{Instant, interval_at},
};

use super::{STEPS_PER_TICK, Service, TICK};

pub fn serve(streams: Vec<TcpStream>, service: &Arc<Service>) -> io::Result<Vec<TcpStream>> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (start, mut tasks) = (Instant::now(), JoinSet::new());
        for (position, stream) in (0..).zip(streams) {
            let first = start + TICK / STEPS_PER_TICK * (position % STEPS_PER_TICK);
            tasks.spawn(serve_one(stream, first, Arc::clone(service)));
        }
        tasks.join_all().await.into_iter().collect()
    })
}

async fn serve_one(
    stream: TcpStream,
    first: Instant,
    service: Arc<Service>,
) -> io::Result<TcpStream> {
    let mut stream = tokio::net::TcpStream::from_std(stream)?;
    let (mut ticks, mut buffer) = (interval_at(first, TICK), [0; 512]);
    while !service.is_over.load(Relaxed) {
        tokio::select! {
            read = stream.read(&mut buffer) => service.bytes_read.fetch_add(read? as u64, Relaxed),
            _ = ticks.tick() => {
                stream.write_all(&service.frame).await?;
                service.bytes_written.fetch_add(service.frame.len() as u64, Relaxed)
            }
        };
    }
    stream.into_std()
}
