// The Meridian client for game engines (Apache-2.0). docs/building/c.md is the guide.
// Generated from sdk/c/src by `UPDATE_BINDINGS=1 cargo test -p meridian-c`. Don't edit it.
//
// - No function waits for the network or calls you back. Call meridian_poll from the game's loop.
// - No function unwinds. In a build with `--profile engine` none aborts either: a bug in the library
//   ends that client with MERIDIAN_STATUS_PANICKED. Only running out of memory aborts.
// - What you pass in stays yours. It is copied before the call returns.
// - What you are given stays the library's. It is valid until the next meridian_poll or meridian_close
//   of that client, unless its comment says otherwise. Never free it.
// - Use a client from one thread at a time. Different clients share nothing.
// - Zero each struct before you fill it in. Strings are UTF-8, and end with a zero byte.

#ifndef MERIDIAN_H
#define MERIDIAN_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// It rises whenever a struct or a function changes. Put it in `MeridianOptions`.
#define MERIDIAN_ABI_VERSION 3

// The number under which a login in `MeridianOptions` is answered.
#define MERIDIAN_LOGIN_REQUEST 1

// The layer of a camera, which is a viewer that nobody sees.
#define MERIDIAN_CAMERA_LAYER 4294967295

// How a call, a request or a session ended. Codes under 100 are the refusals of docs/reference/protocol.md,
// and those from 100 to 199 are 100 more than its reasons for closing.
enum MeridianStatus
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  MERIDIAN_STATUS_OK = 0,
  MERIDIAN_STATUS_BAD_ID = 1,
  MERIDIAN_STATUS_OFF_LAND = 2,
  MERIDIAN_STATUS_BAD_SIZE = 3,
  MERIDIAN_STATUS_DATA_TOO_LONG = 4,
  MERIDIAN_STATUS_UNKNOWN_ID = 5,
  MERIDIAN_STATUS_DUPLICATE_ID = 6,
  MERIDIAN_STATUS_WRONG_VERSION = 7,
  MERIDIAN_STATUS_SUPERSEDED = 8,
  MERIDIAN_STATUS_UNAVAILABLE = 9,
  MERIDIAN_STATUS_FORBIDDEN = 10,
  MERIDIAN_STATUS_OVER_LIMIT = 11,
  // The only refusal after which the change may have taken effect. Read the object.
  MERIDIAN_STATUS_FORGOTTEN = 12,
  MERIDIAN_STATUS_UNKNOWN_PARENT = 13,
  MERIDIAN_STATUS_WRONG_PARENT = 14,
  MERIDIAN_STATUS_CYCLE = 15,
  MERIDIAN_STATUS_GROUP_TOO_LARGE = 16,
  MERIDIAN_STATUS_BAD_LAYER = 18,
  MERIDIAN_STATUS_TOO_MANY_LAYERS = 19,
  MERIDIAN_STATUS_BAD_THRESHOLD = 20,
  MERIDIAN_STATUS_WRONG_KIND = 21,
  MERIDIAN_STATUS_NOT_IN_CONTROL = 22,
  MERIDIAN_STATUS_BAD_PROPERTY = 23,
  MERIDIAN_STATUS_PROPERTIES_TOO_LONG = 24,
  MERIDIAN_STATUS_BAD_AREA = 25,
  MERIDIAN_STATUS_BAD_OUTFIT = 30,
  MERIDIAN_STATUS_BAD_RULE = 31,
  MERIDIAN_STATUS_NOT_OWNER = 32,
  MERIDIAN_STATUS_RESERVED = 33,
  MERIDIAN_STATUS_TOO_FAST = 34,
  MERIDIAN_STATUS_MOVED = 35,
  MERIDIAN_STATUS_ON_PARCEL = 36,
  MERIDIAN_STATUS_WRONG_VALUE = 37,
  MERIDIAN_STATUS_BAD_CONDITION = 38,
  MERIDIAN_STATUS_BAD_FILTER = 39,
  MERIDIAN_STATUS_BAD_DEAL = 50,
  MERIDIAN_STATUS_IN_DEAL = 51,
  MERIDIAN_STATUS_DUPLICATE_DEAL = 52,
  MERIDIAN_STATUS_NO_JOURNAL = 60,
  MERIDIAN_STATUS_BAD_CURSOR = 61,
  MERIDIAN_STATUS_BAD_JOURNAL_SIZE = 62,
  // For a reason that is newer than this library.
  MERIDIAN_STATUS_CLOSED = 100,
  MERIDIAN_STATUS_CLOSED_MALFORMED = 101,
  MERIDIAN_STATUS_CLOSED_WRONG_PROTOCOL = 102,
  MERIDIAN_STATUS_CLOSED_UNAUTHENTICATED = 103,
  MERIDIAN_STATUS_CLOSED_TOKEN_EXPIRED = 104,
  MERIDIAN_STATUS_CLOSED_FORBIDDEN = 105,
  MERIDIAN_STATUS_CLOSED_BAD_TICKET = 106,
  MERIDIAN_STATUS_CLOSED_SUPERSEDED = 107,
  // This is also how a logout ends.
  MERIDIAN_STATUS_CLOSED_AVATAR_GONE = 108,
  MERIDIAN_STATUS_CLOSED_OVER_LIMIT = 109,
  MERIDIAN_STATUS_CLOSED_BANNED = 110,
  MERIDIAN_STATUS_CLOSED_TOO_SLOW = 120,
  MERIDIAN_STATUS_CLOSED_BUSY = 121,
  MERIDIAN_STATUS_CLOSED_UNAVAILABLE = 122,
  // The call was wrong, and did nothing. `meridian_last_problem` says how.
  MERIDIAN_STATUS_INVALID_ARGUMENT = 200,
  // There is no such object in the set, or no server has described the world yet.
  MERIDIAN_STATUS_NOT_FOUND = 201,
  // Too many requests await their answers, so this one was not taken. Poll, and try again.
  MERIDIAN_STATUS_FULL = 202,
  // A later `meridian_move_latest` took this move's place.
  MERIDIAN_STATUS_REPLACED = 203,
  // The session is over. A call that returns this did nothing. But a change that was taken
  // earlier, and has no answer, may or may not have been made.
  MERIDIAN_STATUS_ENDED = 204,
  // No server could be reached within the patience.
  MERIDIAN_STATUS_UNREACHABLE = 205,
  // A server broke the protocol.
  MERIDIAN_STATUS_MALFORMED = 206,
  // The library hit a bug, and printed it to standard error. Close this client.
  MERIDIAN_STATUS_PANICKED = 207,
  // The system refused a thread or a file.
  MERIDIAN_STATUS_CANNOT_START = 208,
  // No service answers calls, or the player that a message was for is not connected.
  MERIDIAN_STATUS_NO_LISTENER = 301,
  // A call or a message will get no answer, and may or may not have been delivered.
  MERIDIAN_STATUS_INTERRUPTED = 302,
  // A call or a message was not delivered, since its receiver is too far behind.
  MERIDIAN_STATUS_CONGESTED = 303,
  // Only a service sends messages, and an operator makes no calls.
  MERIDIAN_STATUS_NOT_ALLOWED = 304,
  // A call, a reply or a message carries at most 4,096 bytes.
  MERIDIAN_STATUS_TOO_LONG = 305,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MeridianStatus MeridianStatus;
#else
typedef uint32_t MeridianStatus;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// What happened. Each kind's comment names the members of `MeridianEvent` that it sets.
enum MeridianEventKind
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // `object` came into view.
  MERIDIAN_EVENT_KIND_ENTER = 0,
  // `object` has a newer version. `changed_properties` has a bit for each that differs.
  MERIDIAN_EVENT_KIND_UPDATE = 1,
  // `object`, given as it last was, went out of view or was deleted.
  MERIDIAN_EVENT_KIND_LEAVE = 2,
  // The object whose id is `object.id` emitted `payload`.
  MERIDIAN_EVENT_KIND_EMITTED = 3,
  // `value` emitted events were left out, the farthest first, to keep to the budget.
  MERIDIAN_EVENT_KIND_DROPPED = 4,
  // The viewer's threshold is now `text`, or the world's if that is empty. It sees the private
  // layers in `numbers`.
  MERIDIAN_EVENT_KIND_SETTINGS = 5,
  // Ends a frame, which was seen from the avatar's version `value`. A poll returns whole frames.
  MERIDIAN_EVENT_KIND_FRAME = 6,
  // The game polled too seldom, so frames were skipped, with any emitted events in them. What
  // follows brings the set up to date, and ends with a frame whose `value` is 0.
  MERIDIAN_EVENT_KIND_SKIPPED = 7,
  // `request` has its final answer, which is `status`, explained by `text`. If that is OK, a
  // change made the version `value`, a read found `object`, a scan found `scan`, or a call was
  // answered with `payload`. If a deal was refused for one part, `value` is that part's id.
  MERIDIAN_EVENT_KIND_ANSWER = 8,
  // The server at the address `text` has taken the session.
  MERIDIAN_EVENT_KIND_CONNECTED = 9,
  // The server is gone or silent. The set is kept, and grows old until another takes over.
  MERIDIAN_EVENT_KIND_LOST = 10,
  // A server would not serve the session, for the reason `status`. The client tries again in
  // `value` milliseconds.
  MERIDIAN_EVENT_KIND_TURNED_AWAY = 11,
  // `value` is 1 if distant objects are being slowed to fit the budget, and 0 once they aren't.
  MERIDIAN_EVENT_KIND_THROTTLED = 12,
  // `value` is 1 if the server has stopped reading this session's changes, and 0 once it reads.
  MERIDIAN_EVENT_KIND_PUSHED_BACK = 13,
  // The regions in `numbers` have lost their majority. Changes wait for them.
  MERIDIAN_EVENT_KIND_REGIONS_STOPPED = 14,
  // The session is over, for the reason `status`, explained by `text`. This is the last event.
  // A change that has had no answer may or may not have taken effect.
  MERIDIAN_EVENT_KIND_ENDED = 15,
  // The account `text`, whose avatar is `value` or 0, calls this service with `payload`. Pass
  // `request` to `meridian_reply`.
  MERIDIAN_EVENT_KIND_CALLED = 16,
  // A service has sent this player `payload`.
  MERIDIAN_EVENT_KIND_MESSAGE = 17,
  // The avatar's private properties have changed. `changed_properties` has a bit for each that
  // differs, and `meridian_own_private_property` gives the values.
  MERIDIAN_EVENT_KIND_PRIVATE_PROPERTIES = 18,
  // A service has moved the avatar, which is now `object`. Move on from there: the moves that were
  // made before this poll are refused with `MERIDIAN_STATUS_MOVED`. It is its poll's first event.
  MERIDIAN_EVENT_KIND_MOVED = 20,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MeridianEventKind MeridianEventKind;
#else
typedef uint32_t MeridianEventKind;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// What an entry of a journal tells.
enum MeridianEntryKind
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // Edits are missing here, or earlier ones may have been undone. The entry has only a cursor.
  MERIDIAN_ENTRY_KIND_GAP = 0,
  // For an avatar, that is a login.
  MERIDIAN_ENTRY_KIND_CREATED = 1,
  // More has changed than its place and rotation.
  MERIDIAN_ENTRY_KIND_UPDATED = 2,
  // It has begun to move or turn. Its next moves may have no entries, and an avatar's never have.
  MERIDIAN_ENTRY_KIND_MOVED = 3,
  // For an avatar, that is a logout.
  MERIDIAN_ENTRY_KIND_DELETED = 4,
  // What is saved for an avatar that is logged out has changed.
  MERIDIAN_ENTRY_KIND_SAVED = 5,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MeridianEntryKind MeridianEntryKind;
#else
typedef uint32_t MeridianEntryKind;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// Who made an edit.
enum MeridianEditor
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // A region by itself, as when an avatar expires.
  MERIDIAN_EDITOR_WORLD = 0,
  MERIDIAN_EDITOR_SERVICE = 1,
  MERIDIAN_EDITOR_PLAYER = 2,
  MERIDIAN_EDITOR_DEAL = 3,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MeridianEditor MeridianEditor;
#else
typedef uint32_t MeridianEditor;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// What a change does.
enum MeridianVerb
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // Sets the fields that are named, and keeps the rest.
  MERIDIAN_VERB_UPDATE = 0,
  // Makes an object. It needs a size, and either a place or a parent and an offset.
  MERIDIAN_VERB_CREATE = 1,
  // Deletes an object, or logs the avatar out. Its children stay where they are.
  MERIDIAN_VERB_DELETE = 2,
  // Also deletes all that hangs from it, but for avatars and what they carry.
  MERIDIAN_VERB_DELETE_WITH_CHILDREN = 3,
  // Sends `data` to the object's viewers as an event.
  MERIDIAN_VERB_EMIT = 4,
  // Like a creation, but of the client's own avatar. `meridian_open` does this for you.
  MERIDIAN_VERB_LOGIN = 5,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MeridianVerb MeridianVerb;
#else
typedef uint32_t MeridianVerb;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// The bits of a change's `fields`. Each says that the member of that name counts. A member
// whose bit is not set must be zero.
enum MeridianField
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  MERIDIAN_FIELD_PLACE = 1,
  MERIDIAN_FIELD_SIZE = 2,
  MERIDIAN_FIELD_ROTATION = 4,
  MERIDIAN_FIELD_DATA = 8,
  MERIDIAN_FIELD_EXPECTED_VERSION = 16,
  MERIDIAN_FIELD_PARENT = 32,
  MERIDIAN_FIELD_OFFSET = 64,
  MERIDIAN_FIELD_LAYER = 128,
  MERIDIAN_FIELD_THRESHOLD = 256,
  MERIDIAN_FIELD_RADIUS = 512,
  MERIDIAN_FIELD_AREA = 1024,
  MERIDIAN_FIELD_FEATURED = 2048,
  MERIDIAN_FIELD_OWNER = 4096,
  MERIDIAN_FIELD_RESERVED = 8192,
  MERIDIAN_FIELD_MOVEMENT = 16384,
  // It has no member. A service says so that the id is an avatar's, which may be logged out.
  MERIDIAN_FIELD_FOR_AVATAR = 32768,
  MERIDIAN_FIELD_EXPECTED_OWNER = 65536,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MeridianField MeridianField;
#else
typedef uint32_t MeridianField;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// For a service: what an update of an avatar does to the layers that it sees.
enum MeridianAccessVerb
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  MERIDIAN_ACCESS_VERB_NONE = 0,
  MERIDIAN_ACCESS_VERB_GRANT = 1,
  // Takes the layer away, whatever the avatar's later tokens say.
  MERIDIAN_ACCESS_VERB_REVOKE = 2,
  // Takes it away until the next login.
  MERIDIAN_ACCESS_VERB_WITHDRAW = 3,
  // Puts the avatar on the layer, now and at each login, and has its player create things there. Layer 0 ends that.
  MERIDIAN_ACCESS_VERB_PIN = 4,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MeridianAccessVerb MeridianAccessVerb;
#else
typedef uint32_t MeridianAccessVerb;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// What a change has to do with control. A player's verbs need the object's `term`.
enum MeridianControlVerb
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  MERIDIAN_CONTROL_VERB_NONE = 0,
  // A service gives control to the `holder`, or with 0 to nobody.
  MERIDIAN_CONTROL_VERB_SET = 1,
  // The same, and players may claim the object whenever it has no holder.
  MERIDIAN_CONTROL_VERB_SET_CLAIMABLE = 2,
  // A player takes a free object. The answer's version is the new term.
  MERIDIAN_CONTROL_VERB_CLAIM = 3,
  // The holder makes this change, and keeps control. A service's deletion may have it too.
  MERIDIAN_CONTROL_VERB_USE = 4,
  // The holder makes this change, and gives control up.
  MERIDIAN_CONTROL_VERB_RELEASE = 5,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MeridianControlVerb MeridianControlVerb;
#else
typedef uint32_t MeridianControlVerb;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// The bits of an object's `flags`.
enum MeridianObjectFlag
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // A client has logged in as it.
  MERIDIAN_OBJECT_FLAG_AVATAR = 1,
  // A player may claim it while it has no holder.
  MERIDIAN_OBJECT_FLAG_CLAIMABLE = 2,
  // A player has control of it.
  MERIDIAN_OBJECT_FLAG_HELD = 4,
  // It is a subscription's camera. Only a read or a scan says so.
  MERIDIAN_OBJECT_FLAG_HAS_AREA = 8,
  // It wears something, which `meridian_outfit` gives.
  MERIDIAN_OBJECT_FLAG_HAS_OUTFIT = 16,
  // It belongs to an account. Only a read or a scan says so.
  MERIDIAN_OBJECT_FLAG_HAS_OWNER = 32,
  // Crowds get its changes promptly. Only a read or a scan says so.
  MERIDIAN_OBJECT_FLAG_FEATURED = 64,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MeridianObjectFlag MeridianObjectFlag;
#else
typedef uint32_t MeridianObjectFlag;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// The bits of a `MeridianReserved`'s `fields`.
enum MeridianReservedField
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  MERIDIAN_RESERVED_FIELD_DATA = 1,
  MERIDIAN_RESERVED_FIELD_SIZE = 2,
  MERIDIAN_RESERVED_FIELD_OUTFIT = 4,
  // This and the rest are locks, which no avatar may have.
  MERIDIAN_RESERVED_FIELD_DELETION = 8,
  MERIDIAN_RESERVED_FIELD_PLACE = 16,
  MERIDIAN_RESERVED_FIELD_LAYER = 32,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MeridianReservedField MeridianReservedField;
#else
typedef uint32_t MeridianReservedField;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// The bits of a `MeridianMovement`'s `flags`.
enum MeridianMovementFlag
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  // Its `top_speed_mm_per_s` takes the place of the cluster's cap, even if that is 0.
  MERIDIAN_MOVEMENT_FLAG_HAS_TOP_SPEED = 1,
  MERIDIAN_MOVEMENT_FLAG_FORBIDS_TELEPORTS = 2,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MeridianMovementFlag MeridianMovementFlag;
#else
typedef uint32_t MeridianMovementFlag;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// The bits of a `MeridianFilter`'s `fields`.
enum MeridianFilterField
#if defined(__cplusplus) || __STDC_VERSION__ >= 202311L
  : uint32_t
#endif // defined(__cplusplus) || __STDC_VERSION__ >= 202311L
 {
  MERIDIAN_FILTER_FIELD_IDS = 1,
  MERIDIAN_FILTER_FIELD_LAYER = 2,
  MERIDIAN_FILTER_FIELD_AREA = 4,
};
#ifndef __cplusplus
#if __STDC_VERSION__ >= 202311L
typedef enum MeridianFilterField MeridianFilterField;
#else
typedef uint32_t MeridianFilterField;
#endif // __STDC_VERSION__ >= 202311L
#endif // __cplusplus

// One session with a cluster, which outlives any one server.
typedef struct MeridianClient MeridianClient;

// Millimetres: east, north and up in the world, or ahead, left and up from a parent.
typedef struct MeridianPlace {
  int32_t x;
  int32_t y;
  int32_t z;
} MeridianPlace;

// In 65,536ths of a turn. The yaw turns from x toward y, the pitch lifts the nose, and the roll
// lifts the left side.
typedef struct MeridianRotation {
  uint16_t yaw;
  uint16_t pitch;
  uint16_t roll;
} MeridianRotation;

// Opaque bytes. If the length is 0, the pointer may be null.
typedef struct MeridianBytes {
  const uint8_t *data;
  size_t length;
} MeridianBytes;

// A property to set. An empty value clears it.
typedef struct MeridianProperty {
  uint8_t number;
  struct MeridianBytes value;
} MeridianProperty;

// A rectangle of the land. Both corners belong to it.
typedef struct MeridianArea {
  uint32_t min_x;
  uint32_t min_y;
  uint32_t max_x;
  uint32_t max_y;
} MeridianArea;

// One thing that an avatar wears. In a change, one that has nothing but its slot takes off what is there.
typedef struct MeridianGarment {
  // From 0 to 39.
  uint8_t slot;
  // Relative to the avatar, as the rotation is.
  struct MeridianPlace offset;
  struct MeridianRotation rotation;
  uint32_t size_mm;
  struct MeridianBytes data;
} MeridianGarment;

// What only services may set.
typedef struct MeridianReserved {
  // Bits of `MeridianReservedField`.
  uint32_t fields;
  // Bit n stands for property n.
  uint64_t properties;
} MeridianReserved;

// How players may move an avatar or a vehicle.
typedef struct MeridianMovement {
  // Bits of `MeridianMovementFlag`.
  uint32_t flags;
  uint32_t top_speed_mm_per_s;
} MeridianMovement;

// One request to alter one object. docs/reference/protocol.md says which members go with which verb.
typedef struct MeridianChange {
  // A `MeridianVerb`.
  uint32_t verb;
  // Bits of `MeridianField`.
  uint32_t fields;
  uint64_t id;
  // Make the change only if the object is at exactly this version.
  uint64_t expected_version;
  // A place in the world, for an object that has no parent.
  struct MeridianPlace place;
  uint32_t size_mm;
  struct MeridianRotation rotation;
  struct MeridianBytes data;
  const struct MeridianProperty *properties;
  size_t property_count;
  // The object to hang from, or 0 to detach. It stays where it is unless told otherwise.
  uint64_t parent;
  // A place relative to the parent.
  struct MeridianPlace offset;
  uint32_t layer;
  // The viewer's own threshold, as a decimal such as "0.05". Null means the world's.
  const char *threshold;
  // For a service's login: the private layers that it sees.
  const uint32_t *seen_layers;
  size_t seen_layer_count;
  // A `MeridianAccessVerb`, which applies to `access_layer`.
  uint32_t access;
  uint32_t access_layer;
  // A `MeridianControlVerb`.
  uint32_t control;
  // Only viewers no farther than this get the event.
  uint32_t radius_mm;
  // Whom a service gives control to, or acts for. A player leaves it 0.
  uint64_t holder;
  uint64_t term;
  // In a service's login, subscribes to all objects in this area. In an update of that id,
  // moves the subscription. The library fills in the camera's place, size and layer.
  struct MeridianArea area;
  // For an avatar: the garments to put on or take off. A login names all that it wears.
  const struct MeridianGarment *outfit;
  size_t garment_count;
  // This and the rest are for a service. If it isn't 0, crowds get the object's changes promptly.
  uint32_t featured;
  // The account whose it is. Null means none.
  const char *owner;
  struct MeridianReserved reserved;
  struct MeridianMovement movement;
  // The values to set that no other player is sent.
  const struct MeridianProperty *private_properties;
  size_t private_property_count;
  // Make the update or the deletion only if the object has these values. An empty one stands for none.
  const struct MeridianProperty *expected_properties;
  size_t expected_property_count;
  const struct MeridianProperty *expected_private_properties;
  size_t expected_private_property_count;
  // The same for its owner. Null means none.
  const char *expected_owner;
} MeridianChange;

// Where to connect, and as whom. A member that is 0 or null gets its default.
typedef struct MeridianOptions {
  // `MERIDIAN_ABI_VERSION`, so that a library which doesn't match the header is refused.
  uint32_t abi_version;
  // Addresses such as "ws://127.0.0.1:7400". One is enough, since it names the others.
  const char *const *servers;
  size_t server_count;
  // The login token, where the cluster asks for one.
  const char *token;
  // For wss://, the certificates to trust in place of the system's, as PEM.
  const char *trusted_pem;
  // The avatar, camera or subscription to log in as. Its verb is ignored. If it is refused, the
  // session ends. Without it the client only writes and reads.
  const struct MeridianChange *login;
  // The most that this viewer wants to be sent. The server has a default.
  uint32_t budget_bytes_per_s;
  // How long to look for a server before giving up. 30 s by default.
  uint32_t patience_ms;
  // A longer move than this is drawn at once. 50 m by default.
  uint32_t teleport_mm;
  // The longest that an object glides to its newest pose. 1 s by default.
  uint32_t longest_glide_ms;
  // How many events may wait for a poll before frames are skipped. 262,144 by default.
  uint32_t max_waiting_events;
} MeridianOptions;

// An exact place, size and rotation.
typedef struct MeridianPose {
  struct MeridianPlace place;
  uint32_t size_mm;
  struct MeridianRotation rotation;
} MeridianPose;

// One version of one object.
typedef struct MeridianObject {
  uint64_t id;
  uint64_t version;
  // The object that it hangs from, or 0. With a parent, its pose is relative to that.
  uint64_t parent;
  struct MeridianPose pose;
  // Bits of `MeridianObjectFlag`.
  uint32_t flags;
  uint32_t layer;
  struct MeridianBytes data;
  // Bit n is set if it has property n. `meridian_property` gives the value.
  uint64_t properties;
  // The avatar that has control. It is 0 if none has, and for a player if another has.
  uint64_t holder;
  // The term of control, to name in a claim or in a holder's change.
  uint64_t term;
  // For the functions that take an object.
  const void *internal;
} MeridianObject;

// A layer that is revoked for an avatar.
typedef struct MeridianRevocation {
  uint64_t avatar;
  uint32_t layer;
} MeridianRevocation;

// One entry of a region's journal.
typedef struct MeridianJournalEntry {
  // Store it together with whatever the entry has led to. It has no more than 64 bytes.
  const char *cursor;
  MeridianEntryKind kind;
  MeridianEditor by;
  // The player's account, or the deal's id. Otherwise it is empty.
  const char *name;
  uint64_t id;
  // One object's entries, from all regions, are in order by `version` and then by `revision`.
  uint64_t version;
  uint64_t revision;
  // Null if it was created.
  const struct MeridianObject *before;
  // Null if it was deleted.
  const struct MeridianObject *after;
} MeridianJournalEntry;

// All that one region stores, or else some of its journal.
typedef struct MeridianScan {
  const struct MeridianObject *owned;
  size_t owned_count;
  // Objects that it has handed off, and that their new owner has yet to confirm.
  const struct MeridianObject *departed;
  size_t departed_count;
  // Ids whose home it is, and that were last heard of in another region.
  const uint64_t *away;
  size_t away_count;
  const struct MeridianRevocation *revocations;
  size_t revocation_count;
  // Only for `meridian_read_journal`.
  const struct MeridianJournalEntry *journal;
  size_t journal_count;
} MeridianScan;

// One thing that happened. The members that its kind doesn't set are zero, and `text` is empty.
typedef struct MeridianEvent {
  MeridianEventKind kind;
  MeridianStatus status;
  uint64_t request;
  uint64_t value;
  uint64_t changed_properties;
  struct MeridianObject object;
  struct MeridianBytes payload;
  const char *text;
  const uint32_t *numbers;
  size_t number_count;
  const struct MeridianScan *scan;
} MeridianEvent;

// What is fixed when a world is created. Its strings are valid until `meridian_close`.
typedef struct MeridianWorld {
  const char *name;
  // An exact decimal. An object is visible while its size over its distance is more than this.
  const char *threshold;
  uint32_t columns;
  uint32_t rows;
  uint32_t region_side_mm;
  uint32_t avatar_grace_ms;
  // How many copies the cluster keeps of each change.
  uint32_t copies;
} MeridianWorld;

// Where in the world to draw an object. The axes are right-handed: x east, y north and z up.
typedef struct MeridianDrawPose {
  uint64_t id;
  // In millimetres.
  double x;
  double y;
  double z;
  // A unit quaternion, which turns the object's own axes (ahead, left, up) into the world's.
  float qx;
  float qy;
  float qz;
  float qw;
  float size_mm;
} MeridianDrawPose;

// An object's rules, from a read or a scan.
typedef struct MeridianRules {
  // Its owner's name, in UTF-8 with no zero byte at the end. It is empty if there is none, and for a
  // player if it is another.
  struct MeridianBytes owner;
  struct MeridianReserved reserved;
  struct MeridianMovement movement;
  // Bit n is set if it has private property n. `meridian_private_property` gives the value.
  uint64_t private_properties;
} MeridianRules;

// An object passes if it meets all that is named. At least one thing must be.
typedef struct MeridianFilter {
  // Bits of `MeridianFilterField`, for what is named besides any owner.
  uint32_t fields;
  // It is seen on this layer, which is its root's.
  uint32_t layer;
  // Unless this is null: it has this owner, or else has none and is among the ids.
  const char *owner;
  // What a player has made has no owner, and an id from its token.
  uint64_t first_id;
  uint64_t last_id;
  // Its place in the world is in this area.
  struct MeridianArea area;
} MeridianFilter;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Starts to connect, and gives you a client, which you own until `meridian_close`. Requests may
// be made at once.
MeridianStatus meridian_open(const struct MeridianOptions *options, struct MeridianClient **client);

// Disconnects, and frees the client and all that it has lent you. Null is ignored. The avatar
// stays for the world's grace period: to log out, first call `meridian_log_out`.
void meridian_close(struct MeridianClient *client);

// Deletes the avatar, if there is one, and ends the session. Go on polling until `ENDED`.
MeridianStatus meridian_log_out(struct MeridianClient *client, uint64_t *request);

// Waits for the threads of closed clients to end. This is the only function that waits for the
// network. Call it before you unload the library, or end a process that has replied to calls.
void meridian_prepare_to_unload(void);

// Why this thread's last call that failed did so. The string is valid for ever.
const char *meridian_last_problem(void);

// Brings the set up to date, and lends you the events since the last poll, in order. It ends the
// loan of all that this client gave you before.
MeridianStatus meridian_poll(struct MeridianClient *client,
                             const struct MeridianEvent **events,
                             size_t *count);

// Queues a change, which takes effect at most once. Changes to one object are made in the order
// of the calls. If `request` is not null, it gets the number that the answer will have.
MeridianStatus meridian_submit(struct MeridianClient *client,
                               const struct MeridianChange *change,
                               uint64_t *request);

// Moves something that moves all the time, such as an avatar, and turns it unless `rotation` is
// null. While 16 of its moves await answers, each further one replaces the last.
MeridianStatus meridian_move_latest(struct MeridianClient *client,
                                    uint64_t id,
                                    const struct MeridianPlace *place,
                                    const struct MeridianRotation *rotation,
                                    uint64_t *request);

// Asks for one object, no older than any change that was acknowledged before this call.
MeridianStatus meridian_read(struct MeridianClient *client, uint64_t id, uint64_t *request);

// For a service or an operator: asks for an avatar, logged in or not. One that is logged out has the
// version 0, and only what is saved for its next login, which may be nothing.
MeridianStatus meridian_read_avatar(struct MeridianClient *client,
                                    uint64_t id,
                                    uint64_t *request);

// Asks for all that one region stores. Regions are counted row by row from 0.
MeridianStatus meridian_scan(struct MeridianClient *client, uint32_t region, uint64_t *request);

// For a service: makes all these updates, or none. One `deal` has one outcome, which any later call for it
// is given too. A deal doesn't wait for earlier changes, so await those that it depends on.
MeridianStatus meridian_transact(struct MeridianClient *client,
                                 const char *deal,
                                 const struct MeridianChange *parts,
                                 size_t part_count,
                                 uint64_t *request);

// For a service: reserves an area for these accounts, in place of any that the same area had.
MeridianStatus meridian_set_parcel(struct MeridianClient *client,
                                   const struct MeridianArea *area,
                                   const char *const *accounts,
                                   size_t account_count,
                                   uint64_t *request);

// For a service: ends the parcel that has just this area.
MeridianStatus meridian_free_parcel(struct MeridianClient *client,
                                    const struct MeridianArea *area,
                                    uint64_t *request);

// For a service or an operator: keeps an account out until a time, in seconds since 1970. 0 lifts a ban.
MeridianStatus meridian_ban(struct MeridianClient *client,
                            const char *account,
                            uint64_t until_s,
                            const char *reason,
                            uint64_t *request);

// Changes the most that this viewer wants to be sent. 0 means the server's default.
MeridianStatus meridian_set_budget(struct MeridianClient *client, uint32_t bytes_per_s);

// Asks for at least so many frames a second, up to 50, while anything in sight changes. 0 means the usual 10.
MeridianStatus meridian_set_frame_rate(struct MeridianClient *client,
                                       uint32_t frames_per_s);

// Changes whether all but the 50 nearest and the featured objects are updated only twice a second.
MeridianStatus meridian_set_less_detail(struct MeridianClient *client, bool less_detail);

// Replaces the token with a newer one that has the same claims. Call it before the old one expires.
MeridianStatus meridian_set_token(struct MeridianClient *client, const char *token);

// Describes the world, once a poll has returned the first `CONNECTED`.
MeridianStatus meridian_world(struct MeridianClient *client, struct MeridianWorld *world);

// The server's clock when it made the last frame that a poll has returned, in milliseconds, or 0
// before the first. It may jump when another server takes the view over.
MeridianStatus meridian_server_time(struct MeridianClient *client, uint64_t *time_ms);

// Finds an object in the set, as of the last poll.
MeridianStatus meridian_object(struct MeridianClient *client,
                               uint64_t id,
                               struct MeridianObject *object);

// Writes as many of the set's objects as fit into your array, and says how many the set has.
MeridianStatus meridian_objects(struct MeridianClient *client,
                                struct MeridianObject *objects,
                                size_t capacity,
                                size_t *count);

// Where an object of the set is in the world, whatever it hangs from, exactly as the servers have it.
MeridianStatus meridian_world_pose(struct MeridianClient *client,
                                   uint64_t id,
                                   struct MeridianPose *pose);

// Where to draw an object of the set, at the time of the last poll. It glides to its newest pose,
// about one update behind. A child is drawn on its parent, wherever that is being drawn.
MeridianStatus meridian_draw_pose(struct MeridianClient *client,
                                  uint64_t id,
                                  struct MeridianDrawPose *pose);

// The same for as many of the set's objects as fit into your array. It says how many the set has.
MeridianStatus meridian_draw_poses(struct MeridianClient *client,
                                   struct MeridianDrawPose *poses,
                                   size_t capacity,
                                   size_t *count);

// Lends you a property's value, which is empty if the object has none with this number.
MeridianStatus meridian_property(const struct MeridianObject *object,
                                 uint8_t number,
                                 struct MeridianBytes *value);

// The same for a private property of an object from a read or a scan.
MeridianStatus meridian_private_property(const struct MeridianObject *object,
                                         uint8_t number,
                                         struct MeridianBytes *value);

// The same for the viewer's own avatar, as of the last poll.
MeridianStatus meridian_own_private_property(struct MeridianClient *client,
                                             uint8_t number,
                                             struct MeridianBytes *value);

// The area of a subscription's camera, from a read or a scan.
MeridianStatus meridian_object_area(const struct MeridianObject *object, struct MeridianArea *area);

// Writes as many of an avatar's garments as fit into your array, and says how many it wears. That is 40 at most.
MeridianStatus meridian_outfit(const struct MeridianObject *object,
                               struct MeridianGarment *garments,
                               size_t capacity,
                               size_t *count);

// The game's rules for an object, from a read or a scan.
MeridianStatus meridian_object_rules(const struct MeridianObject *object,
                                     struct MeridianRules *rules);

// Makes the library hit a bug, in this call or on its own thread, to test that a game survives it.
MeridianStatus meridian_test_panic(struct MeridianClient *client, bool on_its_thread);

// For a service or an operator: asks for the objects that pass a filter. They come in order of id, as the
// `owned` of the answer's `scan`.
MeridianStatus meridian_find(struct MeridianClient *client,
                             const struct MeridianFilter *filter,
                             uint64_t *request);

// The same as `meridian_set_parcel`, for only what is seen on one layer.
MeridianStatus meridian_set_parcel_on(struct MeridianClient *client,
                                      uint32_t layer,
                                      const struct MeridianArea *area,
                                      const char *const *accounts,
                                      size_t account_count,
                                      uint64_t *request);

// Ends such a parcel.
MeridianStatus meridian_free_parcel_on(struct MeridianClient *client,
                                       uint32_t layer,
                                       const struct MeridianArea *area,
                                       uint64_t *request);

// For a service: has every region keep a journal of about so many bytes. 0 turns them off, and empties them.
MeridianStatus meridian_keep_journal(struct MeridianClient *client,
                                     uint64_t bytes_per_region,
                                     uint64_t *request);

// For a service or an operator: reads the next entries of a region's journal after `cursor`, or its first if that is null
// or empty. They are in the answer's `scan->journal`. There are none only if the reader has caught up.
MeridianStatus meridian_read_journal(struct MeridianClient *client,
                                     uint32_t region,
                                     const char *cursor,
                                     uint64_t *request);

// Calls the game's backend with up to 4,096 bytes. The answer has one service's reply as its `payload`.
MeridianStatus meridian_call(struct MeridianClient *client,
                             const uint8_t *payload,
                             size_t length,
                             uint64_t *request);

// For a service: sends up to 4,096 bytes to the player with this `account`, or if that is null,
// with this `avatar`. It is answered once they are on that player's connection.
MeridianStatus meridian_send(struct MeridianClient *client,
                             const char *account,
                             uint64_t avatar,
                             const uint8_t *payload,
                             size_t length,
                             uint64_t *request);

// For a service: begins or stops taking its share of the players' calls. Each comes as a `CALLED` event.
MeridianStatus meridian_set_takes_calls(struct MeridianClient *client,
                                        bool takes_calls);

// Answers the `CALLED` event whose `request` was `call`, with up to 4,096 bytes.
MeridianStatus meridian_reply(struct MeridianClient *client,
                              uint64_t call,
                              const uint8_t *payload,
                              size_t length);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* MERIDIAN_H */
