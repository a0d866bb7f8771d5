//! The flags of `meridian serve` that change the caps on players.

use std::num::NonZeroU32;

use anyhow::{Context, Result};
use clap::{Args, FromArgMatches};
use meridian_access::Caps;

/// A cap that the operator has set, or has turned off by saying `none`.
#[derive(Clone, Copy)]
struct Cap<T>(Option<T>);

#[derive(clap::Args)]
#[command(next_help_heading = "Caps on players (`none` turns one off)")]
#[group(requires = "token_key")]
pub struct CapFlags {
    /// Turn off every cap that no other flag sets. One player can then slow the whole cluster.
    #[arg(long)]
    no_caps: bool,
    /// An avatar's top speed, in metres a second. Any faster move is a teleport [default: 125]
    #[arg(long, value_name = "M/S", value_parser = |text: &str| cap(text, millimetres))]
    max_speed: Option<Cap<NonZeroU32>>,
    /// The time in which an avatar earns one teleport [default: 5]
    #[arg(long, value_name = "SECONDS")]
    teleport_gap: Option<u32>,
    /// How many teleports an avatar may save up [default: 4]
    #[arg(long, value_name = "N")]
    teleport_burst: Option<NonZeroU32>,
    /// The least size of an avatar [default: 1]
    #[arg(long, value_name = "METRES", value_parser = size)]
    min_avatar_size: Option<Cap<u32>>,
    /// The largest size of an avatar or an object [default: 20]
    #[arg(long, value_name = "METRES", value_parser = size)]
    max_size: Option<Cap<u32>>,
    /// Any larger object is a giant. An avatar may not be one [default: 5]
    #[arg(long, value_name = "METRES", value_parser = size)]
    giant_size: Option<Cap<u32>>,
    /// How many giants a player may have [default: 1]
    #[arg(long, value_name = "N")]
    max_giants: Option<u64>,
    /// How many objects a player may have [default: 100]
    #[arg(long, value_name = "N", value_parser = |text: &str| cap(text, |it| Ok(it.parse::<u64>()?)))]
    max_objects: Option<Cap<u64>>,
    /// How many objects a player may hang from its avatar, or from one of its objects [default: 16]
    #[arg(long, value_name = "N", value_parser = |text: &str| cap(text, |it| Ok(it.parse::<u32>()?)))]
    max_carried: Option<Cap<u32>>,
    /// How many bytes of properties a player may put on one object [default: 1024]
    #[arg(long, value_name = "N", value_parser = |text: &str| cap(text, |it| Ok(it.parse::<u32>()?)))]
    max_property_bytes: Option<Cap<u32>>,
    /// How many messages a player may send a second, to all servers together [default: 100]
    #[arg(long, value_name = "N", value_parser = rate)]
    max_rate: Option<Cap<NonZeroU32>>,
    /// How many frames a second a player may ask for. It gets 10 in any case [default: 50]
    #[arg(long, value_name = "N", value_parser = |text: &str| cap(text, |it| Ok(it.parse::<u32>()?)))]
    max_frame_rate: Option<Cap<u32>>,
}

impl CapFlags {
    pub fn caps(&self) -> Caps {
        let usual = Caps::default();
        let unset = if self.no_caps { Caps::NONE } else { usual };
        Caps {
            speed_mm_per_s: self.max_speed.map_or(unset.speed_mm_per_s, |it| it.0),
            // These three only qualify other caps, so they keep their defaults under --no-caps.
            teleport_gap_s: self.teleport_gap.unwrap_or(usual.teleport_gap_s),
            teleport_burst: self.teleport_burst.unwrap_or(usual.teleport_burst),
            giants: self.max_giants.unwrap_or(usual.giants),
            least_avatar_size_mm: self
                .min_avatar_size
                .map_or(unset.least_avatar_size_mm, |it| it.0),
            size_mm: self.max_size.map_or(unset.size_mm, |it| it.0),
            giant_size_mm: self.giant_size.map_or(unset.giant_size_mm, |it| it.0),
            objects: self.max_objects.map_or(unset.objects, |it| it.0),
            carried: self.max_carried.map_or(unset.carried, |it| it.0),
            property_bytes: self.max_property_bytes.map_or(unset.property_bytes, |it| it.0),
            messages_per_s: self.max_rate.map_or(unset.messages_per_s, |it| it.0),
            frames_per_s: self.max_frame_rate.map_or(unset.frames_per_s, |it| it.0),
        }
    }
}

/// The flags that change the defaults to `caps`, which differ at most in sizes and counts, or by having no speed or no rate.
pub fn flags_for(caps: Caps) -> Vec<String> {
    let values = |caps: Caps| {
        let metres = |mm: u32| (f64::from(mm) / 1000.0).to_string();
        [
            ("--min-avatar-size", caps.least_avatar_size_mm.map(metres)),
            ("--giant-size", caps.giant_size_mm.map(metres)),
            ("--max-size", caps.size_mm.map(metres)),
            ("--max-objects", caps.objects.map(|it| it.to_string())),
            ("--max-carried", caps.carried.map(|it| it.to_string())),
            ("--max-property-bytes", caps.property_bytes.map(|it| it.to_string())),
            ("--max-speed", caps.speed_mm_per_s.map(|it| metres(it.get()))),
            ("--max-rate", caps.messages_per_s.map(|it| it.to_string())),
        ]
    };
    let usual = values(Caps::default());
    let changed = values(caps).into_iter().filter(|it| !usual.contains(it));
    changed.map(|(flag, value)| format!("{flag}={}", value.as_deref().unwrap_or("none"))).collect()
}

/// The caps that `meridian serve` has with these arguments. They may include others, even of another release.
pub fn caps_among(serve_args: &[String]) -> Result<Caps> {
    let command = CapFlags::augment_args(clap::Command::new("serve").no_binary_name(true));
    let (mut rest, mut own) = (serve_args.iter(), vec!["--token-key"]);
    while let Some(word) = rest.next() {
        let name = name_of(word).strip_prefix("--");
        if let Some(flag) = command.get_arguments().find(|it| it.get_long() == name) {
            own.push(word);
            if flag.get_action().takes_values() && !word.contains('=') {
                own.extend(rest.next().map(String::as_str));
            }
        }
    }
    let key = clap::Arg::new("token_key").long("token-key").action(clap::ArgAction::SetTrue);
    let matches = command.arg(key).try_get_matches_from(own)?;
    Ok(CapFlags::from_arg_matches(&matches)?.caps())
}

/// A flag without any value that is joined to it.
pub fn name_of(flag: &str) -> &str {
    flag.split_once('=').map_or(flag, |(name, _)| name)
}

fn cap<T>(text: &str, parse: fn(&str) -> Result<T>) -> Result<Cap<T>> {
    Ok(Cap((text != "none").then(|| parse(text)).transpose()?))
}

fn size(text: &str) -> Result<Cap<u32>> {
    cap(text, |metres| Ok(millimetres(metres)?.get()))
}

fn rate(text: &str) -> Result<Cap<NonZeroU32>> {
    cap(text, |number| Ok(number.parse()?))
}

fn millimetres(metres: &str) -> Result<NonZeroU32> {
    NonZeroU32::new((metres.parse::<f64>()? * 1000.0).round() as u32).context("the least is 0.001")
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Serve {
        #[arg(long)]
        token_key: bool,
        #[command(flatten)]
        flags: CapFlags,
    }

    fn caps(flags: &str) -> Caps {
        Serve::parse_from(format!("serve --token-key {flags}").split_whitespace()).flags.caps()
    }

    #[test]
    fn every_cap_is_on_until_the_operator_turns_it_off() {
        let usual = Caps::default();
        assert_eq!(caps(""), usual);
        assert_eq!(caps("--max-rate none"), Caps { messages_per_s: None, ..usual });
        let Caps { teleport_gap_s, teleport_burst, giants, .. } = usual;
        let only_size =
            Caps { teleport_gap_s, teleport_burst, giants, size_mm: Some(2500), ..Caps::NONE };
        assert_eq!(caps("--no-caps --max-size 2.5"), only_size);
    }

    #[test]
    fn caps_are_found_among_other_arguments_and_are_written_back_exactly() {
        let words = "--less-detail --max-size 499.999 --name a --min-avatar-size=0.001";
        let found = caps_among(&Vec::from_iter(words.split(' ').map(String::from))).unwrap();
        assert_eq!((found.size_mm, found.least_avatar_size_mm), (Some(499_999), Some(1)));
        let wider = Caps { speed_mm_per_s: None, messages_per_s: None, ..found };
        assert_eq!(caps_among(&flags_for(wider)).unwrap(), wider);
    }
}
