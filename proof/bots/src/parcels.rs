//! Spreads parcels over the land, so that a run shows what it costs to have them.

use anyhow::{Context, Result};
use meridian_client::{Client, Config};
use meridian_world::Area;

/// Each is a quarter of one square of a grid, and has an account of its own.
pub(crate) fn lay_out(config: Config, count: u32) -> Result<()> {
    let Some(last) = count.checked_sub(1) else { return Ok(()) };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let client = Client::connect(config).await?;
        let across = last.isqrt() + 1;
        let pitch_mm = client.world().land.area().max.map(|side_mm| side_mm / across);
        let set = |number: u32| {
            let min = [number % across * pitch_mm[0], number / across * pitch_mm[1]];
            let max = [0, 1].map(|axis| min[axis] + pitch_mm[axis] / 2);
            client.set_parcel(Area { min, max }, &[&number.to_string()])
        };
        for answer in Vec::from_iter((0..count).map(set)) {
            answer.await.context("a parcel")?;
        }
        Ok(())
    })
}
