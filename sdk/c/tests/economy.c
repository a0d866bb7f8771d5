// Private properties, conditions on values, deals, and players who are logged out.
#include "game.h"

#define UPDATE(game, ...) make(game, (MeridianChange){__VA_ARGS__})
#define ONE(number, text) &(MeridianProperty){number, BYTES(text)}
#define GOLD_IS(text) .private_properties = ONE(GOLD, text), .private_property_count = 1
#define GOLD_WAS(text) .expected_private_properties = ONE(GOLD, text), .expected_private_property_count = 1
#define FOR_AVATAR(avatar) .id = avatar, .fields = MERIDIAN_FIELD_FOR_AVATAR

enum { ADA = 1, BOB = 2, SWORD = 10, GOLD = 63 };
static const MeridianPlace HERE = {100000, 100000, 0};

// What the last read found, copied, since the next poll takes it back.
static struct {
  uint64_t version, private_properties, changed;
  uint32_t reserved;
  char gold[32], owner[32];
} last;

static void copy(char *to, MeridianBytes bytes) {
  snprintf(to, 32, "%.*s", (int)bytes.length, bytes.length ? (const char *)bytes.data : "");
}

static void remember(Game *game, const MeridianEvent *event) {
  (void)game;
  if (event->kind == MERIDIAN_EVENT_KIND_PRIVATE_PROPERTIES) last.changed = event->changed_properties;
  if (event->kind != MERIDIAN_EVENT_KIND_ANSWER || !event->object.internal) return;
  MeridianBytes gold;
  MeridianRules rules;
  OK(meridian_private_property(&event->object, GOLD, &gold));
  OK(meridian_object_rules(&event->object, &rules));
  copy(last.gold, gold);
  copy(last.owner, rules.owner);
  last.version = event->object.version;
  last.private_properties = rules.private_properties;
  last.reserved = rules.reserved.fields;
}

static MeridianStatus ask(MeridianStatus (*reader)(MeridianClient *, uint64_t, uint64_t *), Game *game, uint64_t id) {
  uint64_t request;
  game->on_event = remember;
  OK(reader(game->client, id, &request));
  return await(game, request).status;
}

static bool has_gold(Game *game, const char *text) {
  MeridianBytes gold;
  OK(meridian_own_private_property(game->client, GOLD, &gold));
  return gold.length > 0 && says(gold, text);
}

static void a_player_that_is_logged_out(Game *service) {
  OK(ask(meridian_read_avatar, service, ADA));
  CHECK(last.version == 0 && last.private_properties == 0);
  OK(UPDATE(service, FOR_AVATAR(ADA), GOLD_IS("20"), GOLD_WAS("")).status);
  CHECK(UPDATE(service, FOR_AVATAR(ADA), GOLD_IS("99"), GOLD_WAS("")).status == MERIDIAN_STATUS_WRONG_VALUE);
  OK(ask(meridian_read_avatar, service, ADA));
  CHECK(last.version == 0 && !strcmp(last.gold, "20") && last.private_properties == 1ull << GOLD);
}

static void a_purchase(Game *service, Game *ada, Game *bob) {
  ada->on_event = remember;
  UNTIL(ada, has_gold(ada, "20"));
  OK(UPDATE(service, FOR_AVATAR(ADA), GOLD_IS("15"), GOLD_WAS("20")).status);
  last.changed = 0;
  UNTIL(ada, has_gold(ada, "15"));
  CHECK(last.changed == 1ull << GOLD);
  OK(ask(meridian_read_avatar, service, ADA));
  CHECK(last.version > 0 && !strcmp(last.gold, "15"));
  UNTIL(bob, bob->versions[ADA]);
  OK(ask(meridian_read, bob, ADA));
  CHECK(last.private_properties == 0 && bob->counts[MERIDIAN_EVENT_KIND_PRIVATE_PROPERTIES] == 0);
  CHECK(UPDATE(ada, .id = ADA, GOLD_IS("99")).status == MERIDIAN_STATUS_FORBIDDEN);
}

static void an_owner_and_a_lock(Game *service, Game *ada) {
  OK(UPDATE(service, .verb = MERIDIAN_VERB_CREATE, .id = SWORD, .place = HERE, .size_mm = 900, .owner = "ada",
            .fields = PLACED | MERIDIAN_FIELD_OWNER | MERIDIAN_FIELD_RESERVED, GOLD_IS("7"),
            .reserved = {MERIDIAN_RESERVED_FIELD_DELETION, 0}).status);
  OK(ask(meridian_read, ada, SWORD));
  CHECK(!strcmp(last.gold, "7") && last.reserved == MERIDIAN_RESERVED_FIELD_DELETION);
  CHECK(ask(meridian_read_avatar, service, SWORD) == MERIDIAN_STATUS_WRONG_KIND);
  MeridianChange deletion = {.verb = MERIDIAN_VERB_DELETE, .id = SWORD};
  CHECK(make(ada, deletion).status == MERIDIAN_STATUS_RESERVED);
  deletion.fields = MERIDIAN_FIELD_EXPECTED_OWNER;
  CHECK(make(service, deletion).status == MERIDIAN_STATUS_WRONG_VALUE);
  deletion.verb = MERIDIAN_VERB_EMIT;
  CHECK(meridian_submit(service->client, &deletion, NULL) == MERIDIAN_STATUS_INVALID_ARGUMENT);
}

static Answer transact(Game *game, const char *deal, const MeridianChange *parts) {
  uint64_t request;
  OK(meridian_transact(game->client, deal, parts, 3, &request));
  return await(game, request);
}

static void a_trade(Game *service, Game *ada, Game *bob) {
  MeridianChange parts[] = {
      {FOR_AVATAR(ADA), GOLD_WAS("15"), GOLD_IS("20")},
      {FOR_AVATAR(BOB), GOLD_WAS(""), GOLD_IS("-5")},
      {.id = SWORD, .fields = MERIDIAN_FIELD_OWNER | MERIDIAN_FIELD_EXPECTED_OWNER, .expected_owner = "eve", .owner = "bob"},
  };
  Answer refused = transact(service, "first", parts);
  CHECK(refused.status == MERIDIAN_STATUS_WRONG_VALUE && refused.version == SWORD);
  parts[2].expected_owner = "ada";
  CHECK(transact(service, "first", parts).status == MERIDIAN_STATUS_WRONG_VALUE);
  CHECK(transact(bob, "second", parts).status == MERIDIAN_STATUS_FORBIDDEN);
  OK(transact(service, "second", parts).status);
  OK(transact(service, "second", parts).status);
  UNTIL(ada, has_gold(ada, "20"));
  UNTIL(bob, has_gold(bob, "-5"));
  OK(ask(meridian_read, service, SWORD));
  CHECK(!strcmp(last.owner, "bob"));
  parts[2] = (MeridianChange){.verb = MERIDIAN_VERB_DELETE, .id = SWORD};
  CHECK(meridian_transact(service->client, "third", parts, 3, NULL) == MERIDIAN_STATUS_INVALID_ARGUMENT);
}

int main(void) {
  Game *service = open_with((MeridianOptions){0}, "SERVICE");
  a_player_that_is_logged_out(service);
  Game *ada = log_in("ADA", ADA, HERE), *bob = log_in("BOB", BOB, HERE);
  a_purchase(service, ada, bob);
  an_owner_and_a_lock(service, ada);
  a_trade(service, ada, bob);
  close_game(service);
  close_game(ada);
  close_game(bob);
  meridian_prepare_to_unload();
}
