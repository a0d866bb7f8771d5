//! The functions that C calls. Each runs inside [`guard`], so that no panic reaches its caller.
//!
//! All have one contract, which the header states: a pointer is null or valid, and a client is used
//! by one thread at a time. Every `unsafe` block here rests on that alone.

#![expect(clippy::undocumented_unsafe_blocks, reason = "see above")]

use std::{
    cell::Cell,
    ffi::{CStr, c_char},
    panic::{self, AssertUnwindSafe},
    ptr,
};

use meridian_world::{Ban, Extras, ObjectId, RegionId, Ruling};

use crate::{
    change::Change,
    client::Client,
    events::Event,
    glide::DrawPose,
    network::{Command, Network, Request},
    options::Options,
    pointers::{many, one, put, text},
    rules::{self, Garment, Rules},
    status::{Problem, Status},
    values::{Area, Bytes, Object, Place, Pose, Rotation, World},
};

const NOT_IN_SET: Problem = Problem(Status::NotFound, c"no object in the set has this id");

thread_local! {
    static LAST_PROBLEM: Cell<&'static CStr> = const { Cell::new(c"") };
}

/// Starts to connect, and gives you a client, which you own until `meridian_close`. Requests may
/// be made at once.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_open(
    options: *const Options,
    client: *mut *mut Client,
) -> Status {
    guard(|| unsafe {
        put(client, ptr::null_mut())?;
        put(client, Box::into_raw(Box::new(Client::open(one(options)?.copy()?)?)))
    })
}

/// Disconnects, and frees the client and all that it has lent you. Null is ignored. The avatar
/// stays for the world's grace period: to log out, first call `meridian_log_out`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_close(client: *mut Client) {
    guard(|| {
        drop((!client.is_null()).then(|| unsafe { Box::from_raw(client) }));
        Ok(())
    });
}

/// Deletes the avatar, if there is one, and ends the session. Go on polling until `ENDED`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_log_out(client: *mut Client, request: *mut u64) -> Status {
    unsafe { with(client, |client| client.log_out().map(|number| _ = put(request, number))) }
}

/// Waits for the threads of closed clients to end. This is the only function that waits for the
/// network. Call it before you unload the library, or end a process that has replied to calls.
#[unsafe(no_mangle)]
pub extern "C" fn meridian_prepare_to_unload() {
    guard(|| {
        Network::join_ended();
        Ok(())
    });
}

/// Why this thread's last call that failed did so. The string is valid for ever.
#[unsafe(no_mangle)]
pub extern "C" fn meridian_last_problem() -> *const c_char {
    LAST_PROBLEM.get().as_ptr()
}

/// Brings the set up to date, and lends you the events since the last poll, in order. It ends the
/// loan of all that this client gave you before.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_poll(
    client: *mut Client,
    events: *mut *const Event,
    count: *mut usize,
) -> Status {
    let emptied = guard(|| unsafe { put(count, 0).and(put(events, ptr::null())) });
    if emptied != Status::Ok {
        return emptied;
    }
    unsafe {
        with(client, |client| {
            let polled = client.poll();
            put(events, polled.as_ptr()).and(put(count, polled.len()))
        })
    }
}

/// Queues a change, which takes effect at most once. Changes to one object are made in the order
/// of the calls. If `request` is not null, it gets the number that the answer will have.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_submit(
    client: *mut Client,
    change: *const Change,
    request: *mut u64,
) -> Status {
    unsafe {
        ask(client, request, |client| {
            let change = one(change)?;
            let copy = change.copy(change.verb()?, client.avatar())?;
            Ok(match change.expected()? {
                Some(expected) => Request::WriteIf(Box::new((copy, expected))),
                None => Request::Write(copy),
            })
        })
    }
}

/// Moves something that moves all the time, such as an avatar, and turns it unless `rotation` is
/// null. While 16 of its moves await answers, each further one replaces the last.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_move_latest(
    client: *mut Client,
    id: u64,
    place: *const Place,
    rotation: *const Rotation,
    request: *mut u64,
) -> Status {
    unsafe {
        ask(client, request, |_| {
            let rotation = rotation.as_ref().map(|&it| it.into());
            Ok(Request::MoveLatest(ObjectId(id), (*one(place)?).into(), rotation))
        })
    }
}

/// Asks for one object, no older than any change that was acknowledged before this call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_read(client: *mut Client, id: u64, request: *mut u64) -> Status {
    unsafe { ask(client, request, |_| Ok(Request::Read(ObjectId(id)))) }
}

/// For a service or an operator: asks for an avatar, logged in or not. One that is logged out has the
/// version 0, and only what is saved for its next login, which may be nothing.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_read_avatar(
    client: *mut Client,
    id: u64,
    request: *mut u64,
) -> Status {
    unsafe { ask(client, request, |_| Ok(Request::ReadAvatar(ObjectId(id)))) }
}

/// Asks for all that one region stores. Regions are counted row by row from 0.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_scan(
    client: *mut Client,
    region: u32,
    request: *mut u64,
) -> Status {
    unsafe { ask(client, request, |_| Ok(Request::Scan(RegionId(region)))) }
}

/// For a service: makes all these updates, or none. One `deal` has one outcome, which any later call for it
/// is given too. A deal doesn't wait for earlier changes, so await those that it depends on.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_transact(
    client: *mut Client,
    deal: *const c_char,
    parts: *const Change,
    part_count: usize,
    request: *mut u64,
) -> Status {
    unsafe {
        ask(client, request, |client| {
            let parts = many(parts, part_count)?.iter().map(|it| it.part(client.avatar()));
            Ok(Request::Transact(text(deal)?.to_owned(), parts.collect::<Result<_, _>>()?))
        })
    }
}

/// For a service: reserves an area for these accounts, in place of any that the same area had.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_set_parcel(
    client: *mut Client,
    area: *const Area,
    accounts: *const *const c_char,
    account_count: usize,
    request: *mut u64,
) -> Status {
    unsafe { ask(client, request, |_| rules::parcel(area, Some((accounts, account_count)), None)) }
}

/// For a service: ends the parcel that has just this area.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_free_parcel(
    client: *mut Client,
    area: *const Area,
    request: *mut u64,
) -> Status {
    unsafe { ask(client, request, |_| rules::parcel(area, None, None)) }
}

/// For a service or an operator: keeps an account out until a time, in seconds since 1970. 0 lifts a ban.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_ban(
    client: *mut Client,
    account: *const c_char,
    until_s: u64,
    reason: *const c_char,
    request: *mut u64,
) -> Status {
    unsafe {
        ask(client, request, |_| {
            let (account, reason) = (text(account)?.into(), text(reason)?.to_owned());
            Ok(Request::Rule(Ruling::Ban(Ban {
                account,
                until_s: until_s.min(Ban::FOR_GOOD_S),
                reason,
            })))
        })
    }
}

/// Changes the most that this viewer wants to be sent. 0 means the server's default.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_set_budget(client: *mut Client, bytes_per_s: u32) -> Status {
    unsafe { with(client, |client| client.command(Command::SetBudget(bytes_per_s))) }
}

/// Asks for at least so many frames a second, up to 50, while anything in sight changes. 0 means the usual 10.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_set_frame_rate(client: *mut Client, frames_per_s: u32) -> Status {
    unsafe { with(client, |client| client.command(Command::SetFrameRate(frames_per_s))) }
}

/// Changes whether all but the 50 nearest and the featured objects are updated only twice a second.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_set_less_detail(
    client: *mut Client,
    less_detail: bool,
) -> Status {
    unsafe { with(client, |client| client.command(Command::SetLessDetail(less_detail))) }
}

/// Replaces the token with a newer one that has the same claims. Call it before the old one expires.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_set_token(client: *mut Client, token: *const c_char) -> Status {
    unsafe {
        with(client, |client| {
            if token.is_null() {
                return Err(Problem::invalid(c"the token is null"));
            }
            client.set_token(text(token)?)
        })
    }
}

/// Describes the world, once a poll has returned the first `CONNECTED`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_world(client: *mut Client, world: *mut World) -> Status {
    let not_yet = Problem(Status::NotFound, c"no server has described the world yet");
    unsafe { with(client, |client| put(world, client.world().ok_or(not_yet)?)) }
}

/// The server's clock when it made the last frame that a poll has returned, in milliseconds, or 0
/// before the first. It may jump when another server takes the view over.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_server_time(client: *mut Client, time_ms: *mut u64) -> Status {
    unsafe { with(client, |client| put(time_ms, client.server_time_ms())) }
}

/// Finds an object in the set, as of the last poll.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_object(
    client: *mut Client,
    id: u64,
    object: *mut Object,
) -> Status {
    unsafe {
        with(client, |it| put(object, it.scene().get(ObjectId(id)).ok_or(NOT_IN_SET)?.into()))
    }
}

/// Writes as many of the set's objects as fit into your array, and says how many the set has.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_objects(
    client: *mut Client,
    objects: *mut Object,
    capacity: usize,
    count: *mut usize,
) -> Status {
    unsafe {
        with(client, |it| fill(it.scene().objects().map(Into::into), objects, capacity, count))
    }
}

/// Where an object of the set is in the world, whatever it hangs from, exactly as the servers have it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_world_pose(
    client: *mut Client,
    id: u64,
    pose: *mut Pose,
) -> Status {
    unsafe { with(client, |it| put(pose, it.world_pose(ObjectId(id)).ok_or(NOT_IN_SET)?.into())) }
}

/// Where to draw an object of the set, at the time of the last poll. It glides to its newest pose,
/// about one update behind. A child is drawn on its parent, wherever that is being drawn.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_draw_pose(
    client: *mut Client,
    id: u64,
    pose: *mut DrawPose,
) -> Status {
    unsafe { with(client, |it| put(pose, it.draw_pose(ObjectId(id)).ok_or(NOT_IN_SET)?)) }
}

/// The same for as many of the set's objects as fit into your array. It says how many the set has.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_draw_poses(
    client: *mut Client,
    poses: *mut DrawPose,
    capacity: usize,
    count: *mut usize,
) -> Status {
    unsafe { with(client, |client| fill(client.draw_poses(), poses, capacity, count)) }
}

/// Lends you a property's value, which is empty if the object has none with this number.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_property(
    object: *const Object,
    number: u8,
    value: *mut Bytes,
) -> Status {
    guard(|| unsafe { put(value, extras(object)?.properties.get(number).into()) })
}

/// The same for a private property of an object from a read or a scan.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_private_property(
    object: *const Object,
    number: u8,
    value: *mut Bytes,
) -> Status {
    guard(|| unsafe { put(value, extras(object)?.rules.private.get(number).into()) })
}

/// The same for the viewer's own avatar, as of the last poll.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_own_private_property(
    client: *mut Client,
    number: u8,
    value: *mut Bytes,
) -> Status {
    unsafe { with(client, |client| put(value, client.private_properties().get(number).into())) }
}

/// The area of a subscription's camera, from a read or a scan.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_object_area(object: *const Object, area: *mut Area) -> Status {
    let none = Problem(Status::NotFound, c"the object has no area");
    guard(|| unsafe { put(area, extras(object)?.area.ok_or(none)?.into()) })
}

/// Writes as many of an avatar's garments as fit into your array, and says how many it wears. That is 40 at most.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_outfit(
    object: *const Object,
    garments: *mut Garment,
    capacity: usize,
    count: *mut usize,
) -> Status {
    guard(|| unsafe {
        fill(extras(object)?.outfit.iter().map(Into::into), garments, capacity, count)
    })
}

/// The game's rules for an object, from a read or a scan.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_object_rules(object: *const Object, rules: *mut Rules) -> Status {
    guard(|| unsafe { put(rules, (&*extras(object)?.rules).into()) })
}

/// Makes the library hit a bug, in this call or on its own thread, to test that a game survives it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_test_panic(client: *mut Client, on_its_thread: bool) -> Status {
    unsafe {
        with(client, |client| {
            assert!(on_its_thread, "meridian_test_panic was called");
            client.command(Command::Panic)
        })
    }
}

fn guard(call: impl FnOnce() -> Result<(), Problem>) -> Status {
    let panicked = Problem(Status::Panicked, c"the library hit a bug; close this client");
    let Err(Problem(status, why)) =
        panic::catch_unwind(AssertUnwindSafe(call)).unwrap_or(Err(panicked))
    else {
        return Status::Ok;
    };
    LAST_PROBLEM.set(why);
    status
}

/// A panic may leave the client half changed, so it ends the session.
pub(crate) unsafe fn with(
    client: *mut Client,
    call: impl FnOnce(&mut Client) -> Result<(), Problem>,
) -> Status {
    let Some(client) = (unsafe { client.as_mut() }) else {
        return guard(|| Err(Problem::invalid(c"the client is null")));
    };
    let status = guard(|| call(client));
    if status == Status::Panicked {
        _ = panic::catch_unwind(AssertUnwindSafe(|| client.give_up()));
    }
    status
}

pub(crate) unsafe fn ask(
    client: *mut Client,
    number: *mut u64,
    request: impl FnOnce(&Client) -> Result<Request, Problem>,
) -> Status {
    unsafe {
        with(client, |client| {
            // The caller need not want the number.
            _ = put(number, client.ask(request(client)?)?);
            Ok(())
        })
    }
}

unsafe fn fill<T>(
    items: impl ExactSizeIterator<Item = T>,
    array: *mut T,
    capacity: usize,
    count: *mut usize,
) -> Result<(), Problem> {
    unsafe { put(count, items.len()) }?;
    items
        .take(capacity)
        .enumerate()
        .try_for_each(|(index, item)| unsafe { put(array.wrapping_add(index), item) })
}

unsafe fn extras<'a>(object: *const Object) -> Result<&'a Extras, Problem> {
    unsafe { one(one(object)?.internal.cast()) }
}
