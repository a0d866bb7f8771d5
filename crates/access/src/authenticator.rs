//! Turns the token in a client's Hello into an identity.

use meridian_world::{Moment, ObjectId, TimeOfDay};

use crate::{Claims, Denial, Grant, Identity, Rejection, Role, TokenKey};

/// Checks login tokens for one world.
pub struct Authenticator {
    keys: Vec<TokenKey>,
    world: String,
}

impl Authenticator {
    /// Trusts tokens that one of `keys` signed for `world`. With no keys, everyone is a service that doesn't say that it is a player.
    pub fn new(keys: Vec<TokenKey>, world: &str) -> Self {
        Self { keys, world: world.to_owned() }
    }

    /// Whether any token is checked.
    pub fn has_keys(&self) -> bool {
        !self.keys.is_empty()
    }

    /// Trusts these `keys` from now on. A world that asks for tokens goes on doing so.
    pub fn set_keys(&mut self, keys: Vec<TokenKey>) {
        assert_eq!(keys.is_empty(), self.keys.is_empty());
        self.keys = keys;
    }

    /// Who bears `token`, if they may view from `avatar`.
    pub fn authenticate(
        &self,
        (now, wall_clock): (Moment, TimeOfDay),
        token: &str,
        avatar: Option<ObjectId>,
    ) -> Result<Identity, Denial> {
        if self.keys.is_empty() {
            return on_trust((now, wall_clock), token, avatar);
        }
        let since_1970 = wall_clock.since_1970();
        let Claims { grant, expires_s, .. } =
            Claims::verify(token, &self.keys, &self.world, since_1970)?;
        check(&grant, avatar)?;
        Ok(Identity::new(grant, (now, wall_clock), expires_s))
    }
}

fn check(grant: &Grant, avatar: Option<ObjectId>) -> Result<(), Denial> {
    grant.check_account()?;
    match avatar {
        Some(avatar) if !grant.may_view_from(avatar) => Err(Denial::OtherAvatar),
        _ => Ok(()),
    }
}

/// A world without keys takes a player's bare claims. They can only lower its rights, and let a game try its rules.
fn on_trust(
    now: (Moment, TimeOfDay),
    token: &str,
    avatar: Option<ObjectId>,
) -> Result<Identity, Denial> {
    if !token.starts_with('{') {
        return Ok(Identity::anonymous_service());
    }
    let grant: Grant =
        serde_json::from_str(token).map_err(|error| Rejection::Malformed(error.to_string()))?;
    if grant.role != Role::Player {
        return Err(Rejection::Malformed("only a player's claims may be bare".to_owned()).into());
    }
    check(&grant, avatar)?;
    Ok(Identity::new(grant, now, u64::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bare_claims_make_a_player_only_in_a_world_without_keys() {
        let log_in = |keys, token| {
            Authenticator::new(keys, "town")
                .authenticate((Moment(0), TimeOfDay(0)), token, None)
                .ok()
        };
        let (ada, key) =
            (r#"{"sub":"ada","role":"player"}"#, TokenKey::secret(&[b'k'; 32]).unwrap());
        assert!(log_in(vec![], ada).unwrap().is_player());
        assert!(log_in(vec![key], ada).is_none());
        assert!(log_in(vec![], r#"{"sub":"olga","role":"operator"}"#).is_none());
        assert!(log_in(vec![], "any.signed.token").unwrap().is_anonymous());
    }

    #[test]
    fn no_player_is_let_in_whom_a_ban_could_not_name() {
        let key = TokenKey::secret(&[b'k'; 32]).unwrap();
        for (bytes, is_let_in) in [(0, false), (256, true), (257, false)] {
            let grant = Grant::new("x".repeat(bytes), Role::Player);
            let bare = serde_json::to_string(&grant).unwrap();
            let signed = key.mint("town", &Claims { grant, expires_s: 9, starts_s: 0 }).unwrap();
            for (keys, token) in [(vec![], bare), (vec![key.clone()], signed)] {
                let who =
                    Authenticator::new(keys, "town").authenticate(Default::default(), &token, None);
                assert_eq!(who.is_ok(), is_let_in, "{bytes}");
            }
        }
    }

    #[test]
    fn a_login_ends_with_its_token() {
        let key = TokenKey::secret(&[b'k'; 32]).unwrap();
        let grant = Grant { avatar: Some(ObjectId(7)), ..Grant::new("ada", Role::Player) };
        let token = key.mint("town", &Claims { grant, expires_s: 1060, starts_s: 0 }).unwrap();
        let authenticator = Authenticator::new(vec![key], "town");
        let clocks = (Moment(0), TimeOfDay(1_000_000_000));
        let log_in = |avatar| authenticator.authenticate(clocks, &token, Some(ObjectId(avatar)));
        assert_eq!(log_in(8).err(), Some(Denial::OtherAvatar));

        let (ada, second) = (log_in(7).unwrap(), |s: u64| Moment(s * 1_000_000));
        assert_eq!(ada.check_expiry(second(59)), Ok(()));
        assert_eq!(ada.check_expiry(second(60)), Err(Rejection::Expired.into()));
    }
}
