//! A client's calls for outfits, and a service's for the game's own rules.

use meridian_world::{
    Account, Area, Ban, ExtrasPatch, Garment, ObjectId, Outfit, Parcel, RulesPatch, Ruling, Version,
};

use crate::{Client, Error};

impl Client {
    /// Puts garments on an avatar, in one change. Each takes the place of whatever is in its slot.
    pub fn put_on(
        &self,
        avatar: ObjectId,
        outfit: Outfit,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.update(avatar, ExtrasPatch { outfit, ..ExtrasPatch::default() }.into())
    }

    /// Takes off whatever an avatar wears in these slots.
    pub fn take_off(
        &self,
        avatar: ObjectId,
        slots: &[u8],
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.put_on(avatar, slots.iter().map(|&slot| (slot, Garment::default())).collect())
    }

    /// For a service: has crowds get an object's changes promptly, or no longer.
    pub fn set_featured(
        &self,
        id: ObjectId,
        is_featured: bool,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.update(
            id,
            ExtrasPatch { is_featured: Some(is_featured), ..ExtrasPatch::default() }.into(),
        )
    }

    /// For a service: sets an object's owner, its reserved fields or how it may move.
    pub fn set_rules(
        &self,
        id: ObjectId,
        rules: RulesPatch,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.update(id, ExtrasPatch { rules, ..ExtrasPatch::default() }.into())
    }

    /// For a service: reserves an area for these accounts, in place of any that the same area had.
    pub fn set_parcel(
        &self,
        area: Area,
        accounts: &[&str],
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let accounts = Some(accounts.iter().copied().map(Account::from).collect());
        self.rule(Ruling::Parcel(Parcel { area, accounts, only_layer: None }))
    }

    /// For a service: ends the parcel that has just this area.
    pub fn free_parcel(&self, area: Area) -> impl Future<Output = Result<(), Error>> + use<> {
        self.rule(Ruling::Parcel(Parcel { area, accounts: None, only_layer: None }))
    }

    /// When a server last welcomed this client, in seconds since 1970 by the clock that judges bans.
    pub fn welcomed_at_s(&self) -> Option<u64> {
        Some(self.shared.lock().session.welcomed_s).filter(|&it| it > 0)
    }

    /// For a service or an operator: keeps an account out until a time, in seconds since 1970. 0 lifts a ban.
    pub fn ban(
        &self,
        account: &str,
        until_s: u64,
        reason: &str,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let until_s = until_s.min(Ban::FOR_GOOD_S);
        self.rule(Ruling::Ban(Ban { account: account.into(), until_s, reason: reason.to_owned() }))
    }
}
