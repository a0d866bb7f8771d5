//! The functions for calls and messages. They have the contract of all others, which `api` states.

#![expect(clippy::undocumented_unsafe_blocks, reason = "see above")]

use std::ffi::c_char;

use meridian_client::{MAX_TALK_BYTES, ObjectId};

use crate::{
    api::{ask, with},
    client::Client,
    network::{Command, Request},
    pointers::{many, text},
    status::{Problem, Status},
};

/// Calls the game's backend with up to 4,096 bytes. The answer has one service's reply as its `payload`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_call(
    client: *mut Client,
    payload: *const u8,
    length: usize,
    request: *mut u64,
) -> Status {
    unsafe { ask(client, request, |_| Ok(Request::Call(copy(payload, length)?))) }
}

/// For a service: sends up to 4,096 bytes to the player with this `account`, or if that is null,
/// with this `avatar`. It is answered once they are on that player's connection.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_send(
    client: *mut Client,
    account: *const c_char,
    avatar: u64,
    payload: *const u8,
    length: usize,
    request: *mut u64,
) -> Status {
    unsafe {
        ask(client, request, |_| {
            let to = match (account.is_null(), avatar) {
                (false, 0) => text(account)?.into(),
                (true, 1..) => ObjectId(avatar).into(),
                _ => return Err(Problem::invalid(c"name either an account or an avatar")),
            };
            Ok(Request::Send(to, copy(payload, length)?))
        })
    }
}

/// For a service: begins or stops taking its share of the players' calls. Each comes as a `CALLED` event.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_set_takes_calls(
    client: *mut Client,
    takes_calls: bool,
) -> Status {
    unsafe { with(client, |client| client.command(Command::SetTakesCalls(takes_calls))) }
}

/// Answers the `CALLED` event whose `request` was `call`, with up to 4,096 bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_reply(
    client: *mut Client,
    call: u64,
    payload: *const u8,
    length: usize,
) -> Status {
    unsafe { with(client, |client| client.command(Command::Reply(call, copy(payload, length)?))) }
}

unsafe fn copy(payload: *const u8, length: usize) -> Result<Vec<u8>, Problem> {
    if length > MAX_TALK_BYTES {
        return Err(Problem(Status::TooLong, c"a payload has at most 4,096 bytes"));
    }
    Ok(unsafe { many(payload, length) }?.to_vec())
}
