//! `meridian object`: one object's stored state, and where it is kept.

use std::io::{self, Write};

use anyhow::Context;
use meridian_world::{
    Control, Extras, Layer, MAX_PROPERTIES, Movement, Object, ObjectId, ObjectRules, Offset, Place,
    Reserved, Rotation, ViewSettings, world_pose,
};

use crate::connection::Connection;

#[derive(clap::Args)]
pub struct Args {
    /// The object's id.
    id: u64,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (world, chain) = args.connection.run(async |client| {
        let chain = client.read_with_ancestors(ObjectId(args.id)).await;
        Ok((client.world(), chain.with_context(|| format!("object {}", args.id))?))
    })?;
    let (Object { id, version, pose: own, data }, root) =
        (chain[0].clone(), &chain[chain.len() - 1]);
    let pose = world_pose(&chain[0], &world.land, |id| chain.iter().find(|it| it.id == id));
    let pose = pose.context("its group changed while it was being read; try again")?;
    let (Place { x, y, z }, Rotation { yaw, pitch, roll }) = (pose.place, pose.rotation);
    let sight_mm = world.threshold.sight(pose.size_mm).radius_mm();
    let mut out = io::stdout();
    writeln!(out, "object    {id}\nversion   {version}\nplace     {x}, {y}, {z} mm")?;
    if let Some(parent) = data.parent() {
        let Offset { x, y, z } = own.place.into();
        writeln!(
            out,
            "parent    {parent}, at an offset of {x}, {y}, {z} mm; the root is {}",
            root.id
        )?;
    }
    writeln!(out, "size      {} mm, seen from up to {sight_mm} mm", pose.size_mm)?;
    writeln!(out, "rotation  yaw {yaw}, pitch {pitch}, roll {roll}")?;
    writeln!(out, "data      {} bytes: \"{}\"", data.len(), data.escape_ascii())?;
    for (number, value) in data.extras().properties.iter() {
        writeln!(out, "property  {number}: \"{}\"", value.escape_ascii())?;
    }
    let Extras { layer, control, settings, area, .. } = data.extras();
    if *layer != Layer::PUBLIC {
        writeln!(
            out,
            "layer     {layer}{}",
            if *layer == Layer::CAMERA { ", a camera" } else { "" }
        )?;
    }
    if *control != Control::NONE {
        let holder = control.holder.map_or("nobody".to_owned(), |it| format!("avatar {it}"));
        let claimable = if control.is_claimable { ", claimable" } else { "" };
        writeln!(out, "control   {holder} since version {}{claimable}", control.term)?;
    }
    if *settings != ViewSettings::NONE {
        let threshold = settings.threshold.unwrap_or(world.threshold);
        let layers = Vec::from_iter(settings.layers.iter().map(|it| it.0));
        writeln!(out, "sees      by threshold {threshold}, the public layer and {layers:?}")?;
    }
    if let Some(meridian_world::Area { min, max }) = area {
        writeln!(out, "sees      everything from {min:?} to {max:?}")?;
    }
    write_rules(data.extras(), &mut out)?;

    // The state is worth showing even while the directory is down.
    let ledger = args.connection.directory.open()?.ledger().ok();
    let ledger = ledger.filter(|ledger| ledger.world == world);
    let regions =
        [("region", world.land.region_at(root.pose.place)), ("home", world.land.home_of(id))];
    for (role, region) in regions {
        let placed = ledger.as_ref().map(|ledger| {
            let name = |server| ledger.listings[server].profile.name.as_str();
            let map = ledger.map();
            let names = Vec::from_iter(map.servers_of(region).iter().map(name));
            format!(", placed on {}", names.join(", "))
        });
        writeln!(out, "{role:<9} {region}{}", placed.unwrap_or_default())?;
    }
    Ok(())
}

/// Its outfit, and the game's rules for it.
fn write_rules(extras: &Extras, out: &mut impl Write) -> io::Result<()> {
    for (slot, garment) in extras.outfit.iter() {
        writeln!(
            out,
            "wears     {slot}: {} mm, \"{}\"",
            garment.size_mm,
            garment.data.escape_ascii()
        )?;
    }
    if extras.is_featured {
        writeln!(out, "featured  yes")?;
    }
    let ObjectRules { owner, reserved, movement, private, .. } = &*extras.rules;
    if let Some(owner) = owner {
        writeln!(out, "owner     {:?}", owner.as_str())?;
    }
    if *reserved != Reserved::NONE {
        let fields = [
            (reserved.data, "data"),
            (reserved.size, "size"),
            (reserved.outfit, "outfit"),
            (reserved.deletion, "deletion"),
            (reserved.place, "place"),
            (reserved.layer, "layer"),
        ];
        let fields = fields
            .into_iter()
            .filter(|(is_reserved, _)| *is_reserved)
            .map(|(_, name)| name.to_owned());
        let properties = (0..MAX_PROPERTIES).filter(|&it| reserved.has_property(it));
        let all =
            Vec::from_iter(fields.chain(properties.map(|number| format!("property {number}"))));
        writeln!(out, "reserved  {}", all.join(", "))?;
    }
    for (number, value) in private.iter() {
        writeln!(out, "private   {number}: \"{}\"", value.escape_ascii())?;
    }
    if *movement != Movement::NONE {
        let speed = movement
            .top_speed_mm_per_s
            .map_or("the cluster's cap".to_owned(), |it| format!("{it} mm/s"));
        let teleports = if movement.may_teleport() { "" } else { ", with no teleports" };
        writeln!(out, "moves     at up to {speed}{teleports}")?;
    }
    Ok(())
}
