// Every part of the protocol, over TLS, as a service and as players.
#include <math.h>

#include "game.h"

#define UPDATE(game, ...) make(game, (MeridianChange){__VA_ARGS__})
#define CREATE(game, ...) UPDATE(game, .verb = MERIDIAN_VERB_CREATE, __VA_ARGS__)

enum { ADA = 1, BOB = 2, CUP = 10, DOOR = 100, CART, LAMP, SPECK, WATCHER, CAMERA };
static const MeridianPlace HERE = {100000, 100000, 0};

// What the last event of its kind said, copied, since the next poll takes it back.
static struct {
  uint64_t changed_properties, read_version;
  char payload[32], threshold[32];
  size_t layers, owned, revocations;
  MeridianArea area;
  char owner[32];
  uint64_t reserved;
} last;

static void remember(Game *game, const MeridianEvent *event) {
  (void)game;
  if (event->kind == MERIDIAN_EVENT_KIND_UPDATE) last.changed_properties = event->changed_properties;
  if (event->kind == MERIDIAN_EVENT_KIND_EMITTED)
    snprintf(last.payload, sizeof last.payload, "%d %.*s", (int)event->object.id,
             (int)event->payload.length, event->payload.data);
  if (event->kind == MERIDIAN_EVENT_KIND_SETTINGS) {
    snprintf(last.threshold, sizeof last.threshold, "%s", event->text);
    last.layers = event->number_count ? event->numbers[0] : 0;
  }
  if (event->kind == MERIDIAN_EVENT_KIND_ANSWER && event->object.id) {
    last.read_version = event->object.version;
    meridian_object_area(&event->object, &last.area);
    MeridianRules rules;
    OK(meridian_object_rules(&event->object, &rules));
    snprintf(last.owner, sizeof last.owner, "%.*s", (int)rules.owner.length, rules.owner.length ? (const char *)rules.owner.data : "");
    last.reserved = rules.reserved.properties;
  }
  if (event->scan) {
    last.owned = event->scan->owned_count;
    for (size_t i = 0; i < last.owned; i++) touch_object(&event->scan->owned[i]);
    for (size_t i = 0; i < event->scan->revocation_count; i++)
      last.revocations += event->scan->revocations[i].avatar == ADA && event->scan->revocations[i].layer == 7;
  }
}

static Answer read_object(Game *game, uint64_t id) {
  uint64_t request;
  OK(meridian_read(game->client, id, &request));
  return await(game, request);
}

static void objects_and_properties(Game *ada) {
  MeridianWorld world;
  OK(meridian_world(ada->client, &world));
  CHECK(!strcmp(world.name, "town") && !strcmp(world.threshold, "0.02") && world.columns == 2);
  CHECK(seen(ada, ADA).flags == MERIDIAN_OBJECT_FLAG_AVATAR);

  MeridianProperty first[] = {{0, BYTES("red")}, {63, BYTES("full")}};
  OK(CREATE(ada, .id = CUP, .fields = PLACED | MERIDIAN_FIELD_ROTATION, .place = HERE, .size_mm = 90,
            .rotation = {1, 2, 3}, .properties = first, .property_count = 2).status);
  UNTIL(ada, ada->versions[CUP]);
  CHECK(seen(ada, CUP).properties == (1 | 1ull << 63) && seen(ada, CUP).pose.rotation.roll == 3);
  MeridianProperty second[] = {{5, BYTES("hot")}, {63, {0}}};
  CHECK(UPDATE(ada, .id = CUP, .properties = second, .property_count = 2).version == 2);
  UNTIL(ada, ada->versions[CUP] == 2);
  MeridianObject cup = seen(ada, CUP);
  MeridianBytes value;
  OK(meridian_property(&cup, 5, &value));
  CHECK(says(value, "hot") && cup.properties == 33 && last.changed_properties == (32 | 1ull << 63));

  CHECK(UPDATE(ada, .id = CUP, .fields = MERIDIAN_FIELD_EXPECTED_VERSION, .expected_version = 1).status ==
        MERIDIAN_STATUS_WRONG_VERSION);
  CHECK(UPDATE(ada, .id = CUP, .fields = MERIDIAN_FIELD_PLACE, .place = {-1, 0, 0}).status ==
        MERIDIAN_STATUS_OFF_LAND);
  CHECK(CREATE(ada, .id = DOOR, .fields = PLACED, .place = HERE, .size_mm = 1).status ==
        MERIDIAN_STATUS_FORBIDDEN);
  CHECK(UPDATE(ada, .id = CUP, .fields = MERIDIAN_FIELD_SIZE, .size_mm = 20001).status ==
        MERIDIAN_STATUS_OVER_LIMIT);
  OK(read_object(ada, CUP).status);
  CHECK(last.read_version == 2 && read_object(ada, CUP + 1).status == MERIDIAN_STATUS_UNKNOWN_ID);
}

static void events(Game *ada, Game *bob) {
  UNTIL(ada, ada->versions[BOB]);
  OK(UPDATE(bob, .verb = MERIDIAN_VERB_EMIT, .id = BOB, .data = BYTES("psst"), .radius_mm = 100,
            .fields = MERIDIAN_FIELD_DATA | MERIDIAN_FIELD_RADIUS).status);
  OK(UPDATE(bob, .verb = MERIDIAN_VERB_EMIT, .id = BOB, .data = BYTES("hello"), .fields = MERIDIAN_FIELD_DATA).status);
  UNTIL(ada, ada->counts[MERIDIAN_EVENT_KIND_EMITTED]);
  CHECK(!strcmp(last.payload, "2 hello") && ada->counts[MERIDIAN_EVENT_KIND_EMITTED] == 1);
}

// Moves that pile up are replaced by the last, and events beyond the budget are dropped and counted.
static void too_much(Game *service, Game *ada) {
  uint64_t first, request;
  OK(meridian_set_less_detail(ada->client, true));
  OK(meridian_move_latest(service->client, CUP, &HERE, NULL, &first));
  for (int x = 1; x <= 1000; x++)
    OK(meridian_move_latest(service->client, CUP, &(MeridianPlace){HERE.x + x, HERE.y, 0}, NULL, &request));
  uint64_t version = await(service, request).version, replaced = 0;
  for (; first < request; first++) replaced += await(service, first).status == MERIDIAN_STATUS_REPLACED;
  CHECK(replaced > 0 && version == 2 + 1001 - replaced);
  UNTIL(ada, seen(ada, CUP).pose.place.x == HERE.x + 1000);

  static const uint8_t noise[1024];
  OK(meridian_set_budget(ada->client, 2000));
  for (; !ada->counts[MERIDIAN_EVENT_KIND_DROPPED]; poll_game(ada), nap(50))
    UPDATE(service, .verb = MERIDIAN_VERB_EMIT, .id = BOB, .fields = MERIDIAN_FIELD_DATA, .data = {noise, 1024});
  OK(meridian_set_budget(ada->client, 0));
}

static void layers_and_thresholds(Game *service, Game *ada) {
  OK(CREATE(service, .id = DOOR, .fields = PLACED | MERIDIAN_FIELD_LAYER, .place = {150000, 100000, 0},
            .size_mm = 2000, .layer = 7).status);
  OK(UPDATE(service, .id = ADA, .access = MERIDIAN_ACCESS_VERB_GRANT, .access_layer = 7).status);
  UNTIL(ada, ada->versions[DOOR]);
  CHECK(seen(ada, DOOR).layer == 7 && last.layers == 7);
  OK(UPDATE(ada, .id = ADA, .fields = MERIDIAN_FIELD_THRESHOLD, .threshold = "0.1").status);
  UNTIL(ada, !ada->versions[DOOR]);
  CHECK(!strcmp(last.threshold, "0.1"));
  OK(UPDATE(ada, .id = ADA, .fields = MERIDIAN_FIELD_THRESHOLD).status);
  UNTIL(ada, ada->versions[DOOR]);
  OK(UPDATE(service, .id = ADA, .access = MERIDIAN_ACCESS_VERB_REVOKE, .access_layer = 7).status);
  UNTIL(ada, !ada->versions[DOOR]);

  uint64_t request;
  OK(meridian_scan(service->client, 0, &request));
  OK(await(service, request).status);
  CHECK(last.owned == 4 && last.revocations == 1);
}

static void control(Game *service, Game *ada, Game *bob) {
  OK(CREATE(service, .id = CART, .fields = PLACED, .place = HERE, .size_mm = 4000,
            .control = MERIDIAN_CONTROL_VERB_SET_CLAIMABLE).status);
  UNTIL(ada, ada->versions[CART]);
  CHECK(seen(ada, CART).flags == MERIDIAN_OBJECT_FLAG_CLAIMABLE);
  Answer claim = UPDATE(ada, .id = CART, .control = MERIDIAN_CONTROL_VERB_CLAIM, .term = seen(ada, CART).term);
  OK(claim.status);
  UNTIL(ada, ada->versions[CART] == claim.version);
  UNTIL(bob, bob->versions[CART] == claim.version);
  CHECK(seen(ada, CART).holder == ADA && seen(ada, CART).term == claim.version);
  CHECK(seen(bob, CART).holder == 0 && seen(bob, CART).flags & MERIDIAN_OBJECT_FLAG_HELD);
  MeridianChange honk = {.verb = MERIDIAN_VERB_EMIT, .id = CART, .control = MERIDIAN_CONTROL_VERB_USE,
                         .term = claim.version};
  OK(make(ada, honk).status);
  OK(UPDATE(ada, .id = CART, .control = MERIDIAN_CONTROL_VERB_RELEASE, .term = claim.version).status);
  CHECK(make(ada, honk).status == MERIDIAN_STATUS_NOT_IN_CONTROL);
  CHECK(UPDATE(service, .verb = MERIDIAN_VERB_DELETE, .id = CART, .control = MERIDIAN_CONTROL_VERB_USE,
               .holder = ADA, .term = claim.version).status == MERIDIAN_STATUS_NOT_IN_CONTROL);
}

static void attachments(Game *service, Game *ada) {
  OK(CREATE(service, .id = LAMP, .fields = MERIDIAN_FIELD_PARENT | MERIDIAN_FIELD_OFFSET | MERIDIAN_FIELD_SIZE,
            .parent = CART, .offset = {-2000, 0, 900}, .size_mm = 900).status);
  UNTIL(ada, ada->versions[LAMP]);
  CHECK(seen(ada, LAMP).parent == CART && seen(ada, LAMP).pose.place.x == -2000);
  CHECK(UPDATE(service, .id = CART, .fields = MERIDIAN_FIELD_PARENT, .parent = LAMP).status == MERIDIAN_STATUS_CYCLE);

  // The cart drives off and turns north. At every poll the lamp is drawn 2 m behind it.
  MeridianPlace there = {105000, 100000, 0};
  OK(meridian_move_latest(service->client, CART, &there, &(MeridianRotation){.yaw = 16384}, NULL));
  for (MeridianDrawPose cart = {0}, lamp; cart.x != there.x; nap(2)) {
    poll_game(ada);
    OK(meridian_draw_pose(ada->client, CART, &cart));
    OK(meridian_draw_pose(ada->client, LAMP, &lamp));
    double yaw = 2 * atan2(cart.qz, cart.qw);
    CHECK(hypot(cart.x - 2000 * cos(yaw) - lamp.x, cart.y - 2000 * sin(yaw) - lamp.y) < 1);
  }
  MeridianPose exact;
  OK(meridian_world_pose(ada->client, LAMP, &exact));
  CHECK(exact.place.x == 105000 && exact.place.y == 98000 && exact.rotation.yaw == 16384);

  OK(UPDATE(service, .id = ADA, .fields = MERIDIAN_FIELD_PARENT, .parent = CART).status);
  UNTIL(ada, seen(ada, ADA).parent == CART);
  OK(UPDATE(ada, .id = ADA, .fields = MERIDIAN_FIELD_PARENT).status);
  UNTIL(ada, seen(ada, ADA).parent == 0);
  OK(UPDATE(service, .verb = MERIDIAN_VERB_DELETE_WITH_CHILDREN, .id = CART).status);
  UNTIL(ada, !ada->versions[CART] && !ada->versions[LAMP]);
}

static void cameras_and_subscriptions(Game *service) {
  MeridianChange login = {.id = CAMERA, .fields = PLACED | MERIDIAN_FIELD_LAYER, .place = HERE, .size_mm = 1,
                          .layer = MERIDIAN_CAMERA_LAYER, .seen_layers = (uint32_t[]){7}, .seen_layer_count = 1};
  Game *camera = open_with((MeridianOptions){.login = &login}, "SERVICE");
  UNTIL(camera, camera->versions[ADA] && camera->versions[DOOR]);
  close_game(camera);

  OK(CREATE(service, .id = SPECK, .fields = PLACED, .place = {300000, 5000, 0}, .size_mm = 1).status);
  login = (MeridianChange){.id = WATCHER, .fields = MERIDIAN_FIELD_AREA, .area = {256000, 0, 400000, 9000}};
  Game *watcher = open_with((MeridianOptions){.login = &login}, "SERVICE");
  UNTIL(watcher, watcher->versions[SPECK]);
  OK(UPDATE(watcher, .id = WATCHER, .fields = MERIDIAN_FIELD_AREA, .area = {0, 0, 120000, 120000}).status);
  UNTIL(watcher, watcher->versions[CUP] && !watcher->versions[SPECK]);
  OK(read_object(service, WATCHER).status);
  CHECK(last.area.max_x == 120000);
  close_game(watcher);
}

// A game that stops polling, as in a long loading screen, is then told how its set has changed.
static void skipped_frames(Game *service) {
  MeridianChange login = {.id = CAMERA + 1, .fields = PLACED, .place = HERE, .size_mm = 1800};
  Game *slow = open_with((MeridianOptions){.login = &login, .max_waiting_events = 1}, "SERVICE");
  UNTIL(slow, slow->versions[CUP] && slow->versions[BOB]);
  size_t skipped = slow->counts[MERIDIAN_EVENT_KIND_SKIPPED];
  uint64_t version = 0;
  for (; slow->counts[MERIDIAN_EVENT_KIND_SKIPPED] == skipped; poll_game(slow)) {
    for (int frame = 0; frame < 4; frame++, nap(100)) version = UPDATE(service, .id = BOB).version;
    if (slow->versions[CUP]) UPDATE(service, .verb = MERIDIAN_VERB_DELETE, .id = CUP);
    UPDATE(service, .id = SPECK, .fields = PLACED, .place = HERE, .size_mm = 1000);
    nap(300);
  }
  UNTIL(slow, slow->versions[BOB] == version && slow->versions[SPECK] && !slow->versions[CUP]);
  version = UPDATE(service, .id = BOB).version;
  UNTIL(slow, slow->versions[BOB] == version);
  close_game(slow);
}

// What is deleted and created again meanwhile is another object, and isn't drawn sliding to its place.
static void skipped_respawn(Game *service) {
  enum { BALL = CAMERA + 3 };
  const MeridianPlace there = {HERE.x + 40000, HERE.y, 0};
  UPDATE(service, .verb = MERIDIAN_VERB_CREATE, .id = BALL, .fields = PLACED, .place = HERE, .size_mm = 5000);
  MeridianChange login = {.id = CAMERA + 2, .fields = PLACED, .place = HERE, .size_mm = 1800};
  Game *slow = open_with((MeridianOptions){.login = &login, .max_waiting_events = 1}, "SERVICE");
  UNTIL(slow, slow->versions[BALL]);
  for (int frame = 0; frame < 4; frame++, nap(100)) UPDATE(service, .id = BALL);
  UPDATE(service, .verb = MERIDIAN_VERB_DELETE, .id = BALL);
  uint64_t version =
      UPDATE(service, .verb = MERIDIAN_VERB_CREATE, .id = BALL, .fields = PLACED, .place = there, .size_mm = 5000).version;
  nap(300);
  UNTIL(slow, slow->versions[BALL] == version);
  CHECK(slow->enters[BALL] == 2);
  close_game(slow);
}

static uint64_t last_step;

static void step_until_told(Game *game, const MeridianEvent *event) {
  if (event->kind == MERIDIAN_EVENT_KIND_MOVED && event->object.pose.place.y == 92000) game->on_event = NULL;
  if (event->kind == MERIDIAN_EVENT_KIND_FRAME) OK(meridian_move_latest(game->client, BOB, &HERE, NULL, &last_step));
}

static void outfits_and_rules(Game *service, Game *ada, Game *bob) {
  enum { SWORD = CUP + 2 };
  MeridianGarment hat = {.slot = 39, .offset = {0, -5, 900}, .size_mm = 300, .data = BYTES("hat")}, worn[40];
  uint64_t request, version = UPDATE(ada, .id = ADA, .outfit = &hat, .garment_count = 1).version;
  UNTIL(bob, bob->versions[ADA] == version);
  MeridianObject wearer = seen(bob, ADA);
  size_t count;
  OK(meridian_outfit(&wearer, worn, 40, &count));
  CHECK(count == 1 && worn[0].slot == 39 && worn[0].offset.y == -5 && says(worn[0].data, "hat"));

  OK(CREATE(service, .id = SWORD, .fields = PLACED | MERIDIAN_FIELD_OWNER | MERIDIAN_FIELD_RESERVED, .place = HERE,
            .size_mm = 900, .owner = "bob", .reserved = {MERIDIAN_RESERVED_FIELD_SIZE, 1ull << 63}).status);
  CHECK(UPDATE(ada, .id = SWORD).status == MERIDIAN_STATUS_NOT_OWNER);
  CHECK(UPDATE(bob, .id = SWORD, .fields = MERIDIAN_FIELD_SIZE, .size_mm = 1).status == MERIDIAN_STATUS_RESERVED);
  OK(read_object(service, SWORD).status);
  CHECK(!strcmp(last.owner, "bob") && last.reserved == 1ull << 63);

  const MeridianArea plot = {90000, 90000, 95000, 95000};
  const MeridianChange trespass = {.id = SWORD, .fields = MERIDIAN_FIELD_PLACE, .place = {91000, 91000, 0}};
  OK(meridian_set_parcel(service->client, &plot, (const char *[]){"ada"}, 1, &request));
  OK(await(service, request).status);
  CHECK(make(bob, trespass).status == MERIDIAN_STATUS_ON_PARCEL);
  OK(meridian_free_parcel(service->client, &plot, &request));
  OK(await(service, request).status);
  OK(make(bob, trespass).status);

  OK(UPDATE(service, .id = BOB, .fields = MERIDIAN_FIELD_PLACE | MERIDIAN_FIELD_MOVEMENT, .place = trespass.place,
            .movement = {MERIDIAN_MOVEMENT_FLAG_HAS_TOP_SPEED, 0}).status);
  const MeridianChange escape = {.id = BOB, .fields = MERIDIAN_FIELD_PLACE, .place = HERE};
  CHECK(make(bob, escape).status == MERIDIAN_STATUS_MOVED);
  bob->on_event = step_until_told;
  OK(UPDATE(service, .id = BOB, .fields = MERIDIAN_FIELD_PLACE, .place = {91000, 92000, 0}).status);
  UNTIL(bob, !bob->on_event);
  CHECK(!last_step || await(bob, last_step).status == MERIDIAN_STATUS_MOVED);
  CHECK(make(bob, escape).status == MERIDIAN_STATUS_TOO_FAST);

  Game *eve = log_in("EVE", 3, HERE);
  OK(meridian_ban(service->client, "eve", UINT64_MAX, "cheating", NULL));
  UNTIL(eve, eve->end);
  CHECK(eve->end == MERIDIAN_STATUS_CLOSED_BANNED);
  close_game(eve);
}

static void endings(Game *ada, Game *bob) {
  Game *stranger = open_with((MeridianOptions){0}, "NO_TOKEN");
  UNTIL(stranger, stranger->end);
  CHECK(stranger->end == MERIDIAN_STATUS_CLOSED_UNAUTHENTICATED);
  close_game(stranger);

  MeridianChange login = {.id = DOOR, .fields = PLACED, .place = HERE, .size_mm = 1};
  Game *refused = open_with((MeridianOptions){.login = &login}, "SERVICE");
  UNTIL(refused, refused->end);
  CHECK(refused->end == MERIDIAN_STATUS_DUPLICATE_ID && refused->answers[MERIDIAN_LOGIN_REQUEST].is_answered);
  close_game(refused);

  OK(meridian_set_token(bob->client, "forged"));
  UNTIL(bob, bob->end);
  CHECK(bob->end == MERIDIAN_STATUS_CLOSED_UNAUTHENTICATED);

  OK(UPDATE(ada, .verb = MERIDIAN_VERB_DELETE, .id = ADA).status);
  UNTIL(ada, ada->end);
  CHECK(ada->end == MERIDIAN_STATUS_CLOSED_AVATAR_GONE);
  CHECK(meridian_read(ada->client, ADA, NULL) == MERIDIAN_STATUS_ENDED);
}

static void token_while_dialling(Game *service) {
  size_t lost = service->counts[MERIDIAN_EVENT_KIND_LOST];
  printf("kill %s\n", getenv("SERVER")), fflush(stdout);
  UNTIL(service, service->counts[MERIDIAN_EVENT_KIND_LOST] > lost);
  Game *late = open_with((MeridianOptions){0}, "NO_TOKEN");
  OK(meridian_set_token(late->client, getenv("SERVICE")));
  printf("start %s\n", getenv("SERVER")), fflush(stdout);
  UNTIL(late, late->end || late->counts[MERIDIAN_EVENT_KIND_CONNECTED]);
  CHECK(!late->end);
  close_game(late);
}

static void keep_shop(Game *game, const MeridianEvent *event) {
  if (event->kind != MERIDIAN_EVENT_KIND_CALLED) return;
  CHECK(event->value == ADA && *event->text && says(event->payload, "hat"));
  OK(meridian_reply(game->client, event->request, (const uint8_t *)"sold", 4));
  OK(meridian_send(game->client, event->text, 0, (const uint8_t *)"thanks", 6, NULL));
}

static void go_shopping(Game *game, const MeridianEvent *event) {
  (void)game;
  if (event->kind == MERIDIAN_EVENT_KIND_MESSAGE) CHECK(says(event->payload, "thanks"));
  if (event->kind == MERIDIAN_EVENT_KIND_ANSWER && !event->status) CHECK(says(event->payload, "sold"));
}

static uint64_t last_call;

static void note_call(Game *game, const MeridianEvent *event) {
  (void)game;
  if (event->kind == MERIDIAN_EVENT_KIND_CALLED) last_call = event->request;
}

static void calls_and_messages(Game *ada) {
  static const uint8_t too_long[4097];
  uint64_t request;
  Game *shop = open_with((MeridianOptions){0}, "SERVICE");
  shop->on_event = keep_shop, ada->on_event = go_shopping;
  OK(meridian_call(ada->client, NULL, 0, &request));
  CHECK(await(ada, request).status == MERIDIAN_STATUS_NO_LISTENER);
  CHECK(meridian_call(ada->client, too_long, sizeof too_long, NULL) == MERIDIAN_STATUS_TOO_LONG);
  CHECK(meridian_send(shop->client, NULL, 0, NULL, 0, NULL) == MERIDIAN_STATUS_INVALID_ARGUMENT);
  OK(meridian_send(ada->client, NULL, BOB, NULL, 0, &request));
  CHECK(await(ada, request).status == MERIDIAN_STATUS_NOT_ALLOWED);

  OK(meridian_set_takes_calls(shop->client, true));
  UNTIL(shop, shop->counts[MERIDIAN_EVENT_KIND_CONNECTED]);
  OK(meridian_call(ada->client, (const uint8_t *)"hat", 3, &request));
  UNTIL(shop, shop->counts[MERIDIAN_EVENT_KIND_CALLED]);
  OK(await(ada, request).status);
  UNTIL(ada, ada->counts[MERIDIAN_EVENT_KIND_MESSAGE]);

  shop->on_event = note_call;
  OK(meridian_call(ada->client, NULL, 0, &request));
  UNTIL(shop, last_call);
  OK(meridian_reply(shop->client, last_call, (const uint8_t *)"sold", 4));
  close_game(shop);
  OK(await(ada, request).status);
  ada->on_event = remember;
}

// Its answer follows whatever the client has asked before.
static void round_trip(Game *game) {
  uint64_t request;
  OK(meridian_read(game->client, ADA, &request));
  await(game, request);
}

static void unpolled_call_goes_to_another_shop(Game *ada) {
  uint64_t request;
  Game *old = open_with((MeridianOptions){0}, "SERVICE"), *new = open_with((MeridianOptions){0}, "SERVICE");
  OK(meridian_set_takes_calls(old->client, true));
  round_trip(old);
  OK(meridian_call(ada->client, NULL, 0, &request));
  round_trip(ada);
  new->on_event = note_call, last_call = 0;
  OK(meridian_set_takes_calls(new->client, true));
  round_trip(new);
  close_game(old);
  for (; !last_call && !ada->answers[request].is_answered; nap(2)) poll_game(new), poll_game(ada);
  OK(meridian_reply(new->client, last_call, NULL, 0));
  OK(await(ada, request).status);
  close_game(new);
}

int main(void) {
  Game *service = open_with((MeridianOptions){0}, "SERVICE");
  Game *ada = log_in("ADA", ADA, HERE), *bob = log_in("BOB", BOB, (MeridianPlace){101000, 100000, 0});
  service->on_event = ada->on_event = remember;
  objects_and_properties(ada);
  events(ada, bob);
  calls_and_messages(ada);
  unpolled_call_goes_to_another_shop(ada);
  too_much(service, ada);
  layers_and_thresholds(service, ada);
  control(service, ada, bob);
  attachments(service, ada);
  cameras_and_subscriptions(service);
  skipped_frames(service);
  skipped_respawn(service);
  outfits_and_rules(service, ada, bob);
  endings(ada, bob);
  token_while_dialling(service);
  close_game(service);
  close_game(ada);
  close_game(bob);
  meridian_prepare_to_unload();
}
