//! A service's calls for finding objects, and for keeping a player in an instance.

use std::{cmp::Reverse, sync::Arc};

use meridian_world::{
    Access, Account, Area, ExtrasPatch, Filter, Layer, Object, ObjectId, Parcel, Ruling, Version,
};

use super::client::answer;
use crate::{Client, Error};

impl Client {
    /// For a service or an operator: the objects that pass a filter, in order of id.
    ///
    /// It has each that passes all along, wherever that goes meanwhile, and none that passes at no time during the call.
    pub fn find(
        &self,
        filter: &Filter,
    ) -> impl Future<Output = Result<Vec<Object>, Error>> + use<> {
        let asked = self.ask(|state| state.session.find(filter), |state| &mut state.scans);
        let answer = answer(Arc::clone(&self.shared), asked);
        async move {
            let mut objects = answer.await?.owned;
            // A change of private properties takes no version, so of two that are as new, the later counts.
            objects.reverse();
            objects.sort_by_key(|it| (it.id, Reverse(it.version)));
            objects.dedup_by_key(|it| it.id);
            Ok(objects)
        }
    }

    /// The same as [`Self::set_parcel`], for only what is seen on one layer.
    pub fn set_parcel_on(
        &self,
        layer: Layer,
        area: Area,
        accounts: &[&str],
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let accounts = Some(accounts.iter().copied().map(Account::from).collect());
        self.rule(Ruling::Parcel(Parcel { area, accounts, only_layer: Some(layer) }))
    }

    /// Ends such a parcel.
    pub fn free_parcel_on(
        &self,
        layer: Layer,
        area: Area,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        self.rule(Ruling::Parcel(Parcel { area, accounts: None, only_layer: Some(layer) }))
    }

    /// For a service: [pins](Access::Pin) an avatar to a private layer, logged in or not. The public layer ends that.
    pub fn pin(
        &self,
        avatar: ObjectId,
        layer: Layer,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.update(
            avatar,
            ExtrasPatch { access: Some(Access::Pin(layer)), ..ExtrasPatch::default() }.into(),
        )
    }
}
