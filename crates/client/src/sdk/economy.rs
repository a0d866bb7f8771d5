//! A client's calls for private properties, conditions on values, deals, and players who may be logged out.

use std::sync::Arc;

use meridian_world::{
    Change, Deal, DealPart, Edit, Expected, Object, ObjectId, Patch, Properties, Proviso, Refusal,
    Verdict, Version,
};

use super::{client::answer, driver::Reading};
use crate::{Client, Error};

impl Client {
    /// Those of the viewer's own avatar, as a server last told them.
    pub fn private_properties(&self) -> Properties {
        self.shared.lock().session.private_properties().clone()
    }

    /// For a service: sets some of an object's fields, if it has the `expected` values as that commits.
    pub fn update_if(
        &self,
        id: ObjectId,
        expected: Expected,
        patch: Patch,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.write_if(Change { id, edit: Edit::Update(patch), expected: None }, expected)
    }

    /// The same for any update or deletion.
    pub fn write_if(
        &self,
        change: Change,
        expected: Expected,
    ) -> impl Future<Output = Result<Version, Error>> + use<> {
        self.write_with(change, Proviso::Expected(expected))
    }

    /// For a service: makes all the `parts`, or none. It is refused as [`Error::Deal`].
    ///
    /// One `deal` has one outcome, which any later call for it is given too. A deal doesn't wait for this
    /// client's earlier changes, so await those that it depends on.
    pub fn transact(
        &self,
        deal: &str,
        parts: Vec<DealPart>,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let deal = Deal { id: deal.into(), parts };
        let asked = self.ask(|state| state.session.transact(&deal), |state| &mut state.deals);
        answer(Arc::clone(&self.shared), asked)
    }

    /// For an import: gives a deal the outcome that a backup has for it, unless it has one.
    pub fn restore_verdict(
        &self,
        verdict: Verdict,
    ) -> impl Future<Output = Result<(), Error>> + use<> {
        let asked =
            self.ask(|state| state.session.restore_verdict(verdict), |state| &mut state.scans);
        let answer = answer(Arc::clone(&self.shared), asked);
        async move { answer.await.map(drop) }
    }

    /// For a service or an operator: reads an avatar, logged in or not.
    ///
    /// One that is logged out has the version 0, and only what is saved for its next login, which may be nothing.
    pub fn read_avatar(&self, id: ObjectId) -> impl Future<Output = Result<Object, Error>> + use<> {
        let answer = id.is_legal().then(|| {
            let asked = self.ask(|state| state.session.read_avatar(id), |state| &mut state.reads);
            super::client::answer(std::sync::Arc::clone(&self.shared), asked)
        });
        async move {
            let Reading { result, revoked, saved } = answer.ok_or(Refusal::BadId)?.await?;
            match result {
                Ok(object) if !object.data.extras().is_avatar => Err(Refusal::WrongKind.into()),
                // It is a player who asks.
                Err(Refusal::UnknownId) if revoked.is_none() => Err(Refusal::Forbidden.into()),
                Err(Refusal::UnknownId) => Ok(Object::logged_out(id, saved)),
                result => Ok(result?),
            }
        }
    }
}
