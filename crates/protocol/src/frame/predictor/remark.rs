//! How a change begins: its kind, and whatever is unusual about it. The more usual that is, the fewer bits it takes.

use meridian_world::Version;

use super::motion::Motion;
use crate::frame::{
    bits::{Channel, unzigzag, zigzag},
    enter::{SIZE_ORDER, VERSION_BITS},
    symbol::Kind,
};

// The forms of a remark.
const NEW_STRIDE: u32 = 0;
const WAKING: u32 = 1;
const ANYTHING: u32 = 2;

#[derive(Clone, Copy, Default)]
pub(super) struct Remark {
    /// It spans so many more versions than the last.
    pub longer_by: i32,
    /// It starts a new line.
    pub jolts: bool,
    /// A field moves that was quiet.
    pub wakes: bool,
    pub switches_style: bool,
    pub size_mm: Option<u32>,
    /// For a version that no stride leads to.
    pub version: Option<Version>,
}

impl Remark {
    /// An *abrupt* change is the commonest of the unusual ones: a jolt of a line, or else a waking.
    #[inline(always)]
    pub fn abrupt(is_abrupt: bool, before: &Motion) -> Self {
        let is_steered = before.is_steered();
        Self { jolts: is_abrupt && !is_steered, wakes: is_abrupt && is_steered, ..Self::default() }
    }

    #[inline(always)]
    fn is_rare(self) -> bool {
        self.switches_style | self.size_mm.is_some() | self.version.is_some()
    }

    /// The kind of symbol that can say all this.
    #[inline(always)]
    pub fn kind(self, before: &Motion) -> Kind {
        if self.is_rare() | (self.longer_by != 0) | (self.wakes & !before.is_steered()) {
            Kind::RemarkedChange
        } else if self.wakes | self.jolts {
            Kind::AbruptChange
        } else {
            Kind::Change
        }
    }

    /// Codes what follows [`Kind::RemarkedChange`].
    #[inline(always)]
    pub fn cross(self, channel: &mut impl Channel, before: &Motion) -> Self {
        let form = match (self.is_rare(), self.wakes && !before.is_steered(), self.longer_by) {
            (false, false, _) => NEW_STRIDE,
            (false, true, 0) => WAKING,
            _ => ANYTHING,
        };
        let form = channel.unary(form, ANYTHING);
        let mut longer_by = 0;
        if form == NEW_STRIDE || form == ANYTHING && channel.flag(self.longer_by != 0) {
            let number =
                channel.number(zigzag(self.longer_by).wrapping_sub(1), before.stride_order());
            longer_by = unzigzag(number.saturating_add(1));
        }
        if form == NEW_STRIDE {
            return Self {
                longer_by,
                ..Self::abrupt(channel.flag(self.jolts || self.wakes), before)
            };
        }
        let jolts = channel.flag(self.jolts);
        let mut crossed = Self { longer_by, jolts, wakes: true, ..Self::default() };
        if form == ANYTHING {
            crossed.wakes = channel.flag(self.wakes);
            crossed.switches_style = channel.flag(self.switches_style);
            if channel.flag(self.size_mm.is_some()) {
                crossed.size_mm = Some(channel.number(self.size_mm.unwrap_or(0), SIZE_ORDER));
            }
            if channel.flag(self.version.is_some()) {
                let version = self.version.unwrap_or_default().0;
                crossed.version = Some(Version(channel.long(version, VERSION_BITS)));
            }
        }
        crossed
    }
}
