//! What each role may do, and where each default cap on objects lies.

use meridian_access::{Authenticator, Caps, Claims, Grant, Identity, Role, TokenKey};
use meridian_world::{
    Change, Data, Edit, Moment, ObjectId, Patch, Pose,
    Refusal::{self, Forbidden, OverLimit},
    Tenure, TimeOfDay, Version,
};

const AVATAR: u64 = 7;
const FIRST: u64 = 1000;
const LAST: u64 = 1999;

fn grant(role: Role) -> Grant {
    let (avatar, objects) = (Some(ObjectId(AVATAR)), Some((ObjectId(FIRST), ObjectId(LAST))));
    Grant { avatar, objects, ..Grant::new("ada", role) }
}

fn create(size_mm: u32) -> Edit {
    Edit::Create(Pose { size_mm, ..Pose::default() }, Data::default())
}

fn log_in(size_mm: u32) -> Edit {
    Edit::Login(Pose { size_mm, ..Pose::default() }, Data::default())
}

fn resize(size_mm: u32) -> Edit {
    Edit::Update(Patch { size_mm: Some(size_mm), ..Patch::default() })
}

/// The verdict on a change from a session that views from `viewpoint`.
fn permit(role: Role, viewpoint: Option<u64>, id: u64, edit: Edit) -> Result<(), Refusal> {
    let change = Change { id: ObjectId(id), edit, expected: None };
    grant(role).permit(&change, viewpoint.map(ObjectId), &Caps::default())
}

/// The identity of a client whose token has so long to live.
fn identity(grant: Grant, life_s: u64) -> Identity {
    let key = TokenKey::secret(&[b'k'; 32]).unwrap();
    let token = key.mint("town", &Claims { grant, expires_s: life_s, starts_s: 0 }).unwrap();
    Authenticator::new(vec![key], "town")
        .authenticate((Moment(0), TimeOfDay(0)), &token, None)
        .unwrap()
}

#[test]
fn a_player_changes_only_what_is_its_own_and_only_within_the_caps() {
    for (id, edit, verdict) in [
        (AVATAR, log_in(1000), Ok(())),
        (AVATAR, log_in(999), Err(OverLimit)),
        (AVATAR, resize(5000), Ok(())),
        (AVATAR, resize(5001), Err(OverLimit)),
        (AVATAR, create(1800), Err(Forbidden)),
        (FIRST, log_in(1800), Err(Forbidden)),
        (FIRST, create(20_000), Ok(())),
        (FIRST, create(20_001), Err(OverLimit)),
        (FIRST + 1, resize(5000), Ok(())),
        (FIRST + 1, resize(5001), Err(OverLimit)),
        (FIRST + 99, create(1), Ok(())),
        (FIRST + 100, create(1), Err(OverLimit)),
        (LAST, Edit::Delete, Ok(())),
        (LAST + 1, create(1), Err(Forbidden)),
        (FIRST - 1, create(1), Err(Forbidden)),
        // It may have bought that object, which only the region knows.
        (LAST + 1, Edit::Delete, Ok(())),
    ] {
        assert_eq!(permit(Role::Player, Some(AVATAR), id, edit.clone()), verdict, "{id} {edit:?}");
    }
    assert_eq!(permit(Role::Player, None, AVATAR, resize(1800)), Err(Forbidden));
}

#[test]
fn a_service_changes_anything_and_an_operator_nothing() {
    assert_eq!(permit(Role::Service, None, 1, create(500_000)), Ok(()));
    assert_eq!(permit(Role::Operator, None, FIRST, create(1)), Err(Forbidden));
}

#[test]
fn a_player_learns_only_of_what_is_its_own() {
    for (role, views, reads, scans) in [
        (Role::Player, [true, false], [true, true, false], false),
        (Role::Service, [true, true], [true, true, true], true),
        (Role::Operator, [false, false], [true, true, true], true),
    ] {
        let grant = grant(role);
        assert_eq!([AVATAR, 8].map(|id| grant.may_view_from(ObjectId(id))), views, "{role:?}");
        assert_eq!([AVATAR, FIRST, 8].map(|id| grant.may_read(ObjectId(id))), reads, "{role:?}");
        assert_eq!(grant.may_scan(), scans, "{role:?}");
    }
}

#[test]
fn a_ticket_fits_a_new_token_only_if_it_grants_the_same() {
    let fingerprint = |role, life_s| identity(grant(role), life_s).fingerprint();
    assert_eq!(fingerprint(Role::Player, 60), fingerprint(Role::Player, 3600));
    assert_ne!(fingerprint(Role::Player, 60), fingerprint(Role::Service, 60));
}

#[test]
fn the_windows_are_those_of_the_protocols_page() {
    let windows = [Role::Player, Role::Service].map(|role| identity(grant(role), 60).window());
    assert_eq!(windows, [1024, 32_768]);
}

#[test]
fn a_holder_may_not_delete_what_it_holds() {
    let tenure = Some(Tenure { avatar: ObjectId(AVATAR), term: Version(2) });
    let delete = |role| permit(role, Some(AVATAR), 1, Edit::deletion(false, tenure));
    assert_eq!([Role::Player, Role::Service].map(delete), [Err(Forbidden), Ok(())]);
}
