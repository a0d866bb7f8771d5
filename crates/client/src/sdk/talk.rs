//! An application's calls and messages.

use std::sync::Arc;

use tokio::sync::oneshot;

use super::Client;
use crate::{Addressee, Error, Session};

impl Client {
    /// Calls the game's backend with up to 4,096 bytes, and resolves to the answer of one service.
    ///
    /// It is never sent twice. After [`Failure::Interrupted`](crate::Failure) the service may have had it.
    pub fn call(&self, payload: &[u8]) -> impl Future<Output = Result<Vec<u8>, Error>> + use<> {
        self.talk(&|session| session.call(payload))
    }

    /// For a service: sends up to 4,096 bytes to the player with an account or an avatar. It resolves
    /// once they are on that player's connection.
    pub fn send<To: Into<Addressee>>(
        &self,
        to: To,
        payload: &[u8],
    ) -> impl Future<Output = Result<(), Error>> + use<To> {
        let to = to.into();
        let sent = self.talk(&|session| session.send_message(to.clone(), payload));
        async move { sent.await.map(drop) }
    }

    /// For a service: begins or stops taking its share of the players' calls. Each comes as a
    /// [`News::Called`](crate::News), so [listen](Self::listen) first.
    pub fn set_takes_calls(&self, takes_calls: bool) {
        self.shared.act(|state| state.session.set_takes_calls(takes_calls));
    }

    /// Answers a call with up to 4,096 bytes.
    pub fn reply(&self, call: u64, payload: &[u8]) -> Result<(), Error> {
        self.shared.act(|state| state.session.reply(call, Some(payload)))
    }

    fn talk(
        &self,
        request: &dyn Fn(&mut Session) -> Result<u64, Error>,
    ) -> impl Future<Output = Result<Vec<u8>, Error>> + use<> {
        let ((caller, answer), shared) = (oneshot::channel(), Arc::clone(&self.shared));
        let asked = shared.act(|state| {
            request(&mut state.session).map(|number| _ = state.talks.insert(number, caller))
        });
        async move {
            asked?;
            shared.answer(answer).await
        }
    }
}
