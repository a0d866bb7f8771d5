// Wrong calls, a server that never answers, and bugs in the library. The game outlives them all.
// With the argument `stale`, it breaks the rule of ownership, to show that the sanitizer would tell.
#include "game.h"

#define INVALID(call) CHECK((call) == MERIDIAN_STATUS_INVALID_ARGUMENT && *meridian_last_problem())

#define NAMED(name, ...) \
  INVALID(meridian_submit(client, &(MeridianChange){.id = 1, __VA_ARGS__}, NULL)), \
      CHECK(strstr(meridian_last_problem(), name))

// Each of these has a member that would be left out of a change that then succeeds.
static void passed_over(MeridianClient *client) {
  MeridianProperty property = {0, BYTES("red")};
  NAMED("expected_version", .expected_version = 7);
  NAMED("data", .data = BYTES("unsaved"));
  NAMED("place", .place = {1, 2, 3});
  NAMED("layer", .layer = 7);
  NAMED("fields", .fields = 1 << 20);
  NAMED("term", .term = 2);
  NAMED("term", .control = MERIDIAN_CONTROL_VERB_SET, .term = 2);
  NAMED("holder", .holder = 2);
  NAMED("access_layer", .access_layer = 7);
  NAMED("seen_layers", .seen_layers = (uint32_t[]){7}, .seen_layer_count = 1);
  NAMED("radius_mm", .fields = MERIDIAN_FIELD_RADIUS);
  NAMED("properties", .verb = MERIDIAN_VERB_EMIT, .properties = &property, .property_count = 1);
  NAMED("claims", .verb = MERIDIAN_VERB_EMIT, .control = MERIDIAN_CONTROL_VERB_CLAIM);
  NAMED("releases", .verb = MERIDIAN_VERB_DELETE, .control = MERIDIAN_CONTROL_VERB_RELEASE);
  NAMED("access", .verb = MERIDIAN_VERB_DELETE, .access = MERIDIAN_ACCESS_VERB_REVOKE, .access_layer = 7);
  NAMED("offset", .verb = MERIDIAN_VERB_CREATE, .fields = PLACED | MERIDIAN_FIELD_OFFSET, .size_mm = 1);
}

static void wrong_calls(void) {
  MeridianClient *client;
  const char *server = "\xff";
  INVALID(meridian_open(NULL, &client));
  INVALID(meridian_open(&(MeridianOptions){.abi_version = MERIDIAN_ABI_VERSION}, &client));
  MeridianOptions options = {.abi_version = MERIDIAN_ABI_VERSION, .servers = &server, .server_count = 1};
  INVALID(meridian_open(&options, &client));
  server = "ws://127.0.0.1:1", options.abi_version++;
  INVALID(meridian_open(&options, &client));
  CHECK(client == NULL);
  meridian_close(NULL);
  const MeridianEvent *events;
  size_t count = 1;
  INVALID(meridian_poll(NULL, &events, &count));
  CHECK(count == 0);

  Game *game = open_with((MeridianOptions){0}, "NO_TOKEN");
  client = game->client;
  INVALID(meridian_poll(client, NULL, &count));
  INVALID(meridian_submit(client, NULL, NULL));
  INVALID(meridian_submit(client, &(MeridianChange){.verb = 99}, NULL));
  INVALID(meridian_submit(client, &(MeridianChange){.control = 99}, NULL));
  INVALID(meridian_submit(client, &(MeridianChange){.verb = MERIDIAN_VERB_CREATE}, NULL));
  INVALID(meridian_submit(client, &(MeridianChange){.property_count = 1}, NULL));
  INVALID(meridian_submit(client, &(MeridianChange){.fields = MERIDIAN_FIELD_THRESHOLD, .threshold = "x"}, NULL));
  INVALID(meridian_set_token(client, NULL));
  passed_over(client);
  INVALID(meridian_property(&(MeridianObject){0}, 0, &(MeridianBytes){0}));
  CHECK(meridian_object(client, 1, &(MeridianObject){0}) == MERIDIAN_STATUS_NOT_FOUND);
  close_game(game);
}

// No call may wait for this server, which never says a word.
static void silent_server(void) {
  const char *server = getenv("SILENT_SERVER");
  Game *game = open_with((MeridianOptions){.servers = &server, .patience_ms = 3600000}, "NO_TOKEN");
  int taken = 0;
  while (meridian_read(game->client, 1, NULL) == MERIDIAN_STATUS_OK) taken++;
  CHECK(taken == 65536 && meridian_read(game->client, 1, NULL) == MERIDIAN_STATUS_FULL);
  poll_game(game);
  CHECK(!game->end && meridian_world(game->client, &(MeridianWorld){0}) == MERIDIAN_STATUS_NOT_FOUND);
  close_game(game);

  game = open_with((MeridianOptions){.servers = &server, .patience_ms = 200}, "NO_TOKEN");
  UNTIL(game, game->end);
  CHECK(game->end == MERIDIAN_STATUS_UNREACHABLE);
  close_game(game);
}

// The login is never sent, since it could take the avatar from a newer client. So no server is needed.
static void logout_before_connecting(void) {
  const char *server = getenv("SILENT_SERVER");
  MeridianChange login = {.id = 1, .fields = PLACED, .size_mm = 1800};
  Game *game = open_with((MeridianOptions){.servers = &server, .login = &login}, "NO_TOKEN");
  OK(meridian_submit(game->client, &(MeridianChange){.id = 1, .verb = MERIDIAN_VERB_DELETE}, NULL));
  UNTIL(game, game->end);
  CHECK(game->end == MERIDIAN_STATUS_ENDED);
  close_game(game);
}

static void bug(bool on_its_thread) {
  Game *game = log_in("NO_TOKEN", 1, (MeridianPlace){0});
  MeridianStatus status = meridian_test_panic(game->client, on_its_thread);
  CHECK(status == (on_its_thread ? MERIDIAN_STATUS_OK : MERIDIAN_STATUS_PANICKED));
  UNTIL(game, game->end);
  CHECK(game->end == MERIDIAN_STATUS_PANICKED);
  CHECK(meridian_read(game->client, 1, NULL) == MERIDIAN_STATUS_ENDED);
  close_game(game);
}

static void read_after_the_loan(void) {
  Game *game = log_in("NO_TOKEN", 2, (MeridianPlace){0});
  MeridianObject old;
  make(game, (MeridianChange){.id = 2, .fields = MERIDIAN_FIELD_DATA, .data = BYTES("old")});
  UNTIL(game, says((old = seen(game, 2)).data, "old"));
  make(game, (MeridianChange){.id = 2, .fields = MERIDIAN_FIELD_DATA, .data = BYTES("new")});
  UNTIL(game, says(seen(game, 2).data, "new"));
  poll_game(game);
  touch_object(&old);
}

int main(int argc, char **argv) {
  if (argc > 1 && !strcmp(argv[1], "stale")) read_after_the_loan();
  wrong_calls();
  silent_server();
  logout_before_connecting();
  bug(false);
  bug(true);
  meridian_prepare_to_unload();
}
