//! What each role may do.

use meridian_world::{
    Account, Change, ControlChange, Edit, Layer, Layers, ObjectId, Refusal, Ruling,
};
use serde::{Deserialize, Serialize};

use crate::Caps;

/// What kind of client bears a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Moves its own avatar, changes its own objects, and learns only of what it can see.
    Player,
    /// A part of the game itself. Changes and reads anything.
    Service,
    /// Reads anything, drains and recovers, and changes no object.
    Operator,
}

/// Who a client is, and what is theirs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The account.
    #[serde(rename = "sub")]
    pub subject: String,
    /// What it may do.
    pub role: Role,
    /// A player's one avatar.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub avatar: Option<ObjectId>,
    /// The first and last id of a player's objects. No two players' ranges may overlap.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub objects: Option<(ObjectId, ObjectId)>,
    /// The private layers that a player sees from its login on, less those that are revoked.
    #[serde(default, skip_serializing_if = "Layers::is_empty")]
    pub layers: Layers,
    /// Whether a player may log in as a camera, which nobody sees.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub camera: bool,
}

/// What a player's view must be asked before one of its changes goes to its region. The view's
/// answer also says which layers the player may see.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Needed {
    /// The object to ask about.
    pub object: ObjectId,
    /// The answer to the change if the player doesn't see that object, unless only the layers are
    /// needed. It is the same for an object that is hidden as for one that isn't there.
    pub refusal: Option<Refusal>,
}

impl Grant {
    /// A grant with no avatar and no objects of its own.
    pub fn new(subject: impl Into<String>, role: Role) -> Self {
        Self {
            subject: subject.into(),
            role,
            avatar: None,
            objects: None,
            layers: Layers::NONE,
            camera: false,
        }
    }

    /// Fails for a player whom no ban could name.
    pub fn check_account(&self) -> Result<(), crate::Rejection> {
        if self.role == Role::Player && Account::from(&self.subject[..]).validate().is_err() {
            let problem = "a player's `sub` is its account, and must have 1 to 256 bytes";
            return Err(crate::Rejection::Malformed(problem.to_owned()));
        }
        Ok(())
    }

    /// Whether it may be shown what `avatar` sees.
    pub fn may_view_from(&self, avatar: ObjectId) -> bool {
        self.role == Role::Service || (self.role == Role::Player && self.avatar == Some(avatar))
    }

    /// Whether it may read `id` without seeing it.
    pub fn may_read(&self, id: ObjectId) -> bool {
        self.may_scan() || self.has_id(id)
    }

    /// Whether it may read whole regions.
    pub fn may_scan(&self) -> bool {
        self.role != Role::Player
    }

    /// Judges what a token can tell of a change, from a session that views from `avatar`. The
    /// change's region judges its effects, on that object and on any other.
    pub fn permit(
        &self,
        change: &Change,
        avatar: Option<ObjectId>,
        caps: &Caps,
    ) -> Result<(), Refusal> {
        match self.role {
            Role::Service => return Ok(()),
            Role::Operator => return Err(Refusal::Forbidden),
            Role::Player => {}
        }
        // A parent that the token lacks must be seen, or the search for it would tell whether it exists.
        let is_seen = |parent| {
            avatar.and(self.needed_sight(change, false)).is_some_and(|it| it.object == parent)
        };
        let is_boarding = self.avatar == Some(change.id) && matches!(change.edit, Edit::Update(_));
        if !is_boarding && change.edit.parent().is_some_and(|it| !self.has_id(it) && !is_seen(it)) {
            return Err(Refusal::Forbidden);
        }
        let is_creation = matches!(change.edit, Edit::Create(..));
        let size_mm = change.edit.size_mm();
        let (layer, control) = (change.edit.layer(), change.edit.control());
        let is_camera = layer == Some(Layer::CAMERA);
        if change.edit.extras_patch().is_some_and(|patch| patch.access.is_some())
            || (is_camera && !self.camera)
            || change.edit.area().is_some()
            || matches!(change.edit, Edit::DeleteInArea(_))
            || change.edit.sets_rules()
            || (layer.is_some_and(Layer::is_private) && avatar.is_none())
        {
            return Err(Refusal::Forbidden);
        }
        if let Some(control) = control {
            // The region knows whether it has control. A holder moves an object, but can't hide
            // or delete it.
            let is_own = control.tenure().is_some_and(|it| Some(it.avatar) == avatar);
            if !is_own || size_mm.is_some() || layer.is_some() || change.edit.is_deletion() {
                return Err(Refusal::Forbidden);
            }
        } else if self.avatar == Some(change.id) {
            // As anything but this session's avatar, it would escape the caps on speed.
            if is_creation || avatar != self.avatar {
                return Err(Refusal::Forbidden);
            }
        } else if (is_creation && self.rank_of(change.id).is_none())
            || matches!(change.edit, Edit::Login(..))
        {
            return Err(Refusal::Forbidden);
        }
        caps.exceeded_by(change, self).map_or(Ok(()), |_| Err(Refusal::OverLimit))
    }

    /// Services set parcels and bans, and operators bans.
    pub fn permit_ruling(&self, ruling: &Ruling) -> Result<(), Refusal> {
        match (self.role, ruling) {
            (Role::Service, _) | (Role::Operator, Ruling::Ban(_)) => Ok(()),
            _ => Err(Refusal::Forbidden),
        }
    }

    /// What to ask a player's view before a change that [`Self::permit`] allows is sent on.
    /// `has_layers` is false if the player is known to see no private layer.
    pub fn needed_sight(&self, change: &Change, has_layers: bool) -> Option<Needed> {
        let avatar = self.avatar.filter(|_| self.role == Role::Player)?;
        let parent = change.edit.parent();
        if avatar == change.id {
            let object = parent.filter(|&it| !self.has_id(it) && it.is_legal())?;
            let is_boarding = matches!(change.edit, Edit::Update(_));
            return is_boarding.then_some(Needed { object, refusal: Some(Refusal::UnknownParent) });
        }
        if let Some(ControlChange::Claim(_)) = change.edit.control() {
            return Some(Needed { object: change.id, refusal: Some(Refusal::NotInControl) });
        }
        if let Some(object) = parent.filter(|&it| !self.has_id(it) && it.is_legal()) {
            return Some(Needed { object, refusal: Some(Refusal::Forbidden) });
        }
        // Any parent may be on a private layer. A region that has the avatar knows what it may see.
        let needs_layers = change.edit.layer().is_some_and(Layer::is_private)
            || (has_layers && parent.is_some_and(|it| it != avatar));
        needs_layers.then_some(Needed { object: avatar, refusal: None })
    }

    /// Gives a player's login the layers of its token, in place of any that it names itself.
    pub fn add_layers(&self, change: &mut Change) {
        if let (Role::Player, Edit::Login(_, data)) = (self.role, &mut change.edit) {
            data.edit_extras(|extras| extras.settings.layers.clone_from(&self.layers));
        }
    }

    fn has_id(&self, id: ObjectId) -> bool {
        self.avatar == Some(id) || self.rank_of(id).is_some()
    }

    /// How many of the player's ids come before `id`, if it is one of them.
    pub(crate) fn rank_of(&self, id: ObjectId) -> Option<u64> {
        let (first, last) = self.objects?;
        (first..=last).contains(&id).then(|| id.0 - first.0)
    }
}
