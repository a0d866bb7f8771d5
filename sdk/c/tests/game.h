// What the tests in C share: a client that remembers what it has been told, and ways to wait.
// crates/cli/tests/engines starts their clusters, and runs them with AddressSanitizer.
#include <meridian.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <threads.h>

#define CHECK(condition) \
  ((condition) ? (void)0 : (fprintf(stderr, "%s:%d: %s\n", __FILE__, __LINE__, #condition), exit(1)))
#define OK(call) CHECK((call) == MERIDIAN_STATUS_OK)
#define BYTES(text) ((MeridianBytes){(const uint8_t *)(text), strlen(text)})
#define PLACED (MERIDIAN_FIELD_PLACE | MERIDIAN_FIELD_SIZE)
// Polls until something holds. The harness turns a hang into a failure.
#define UNTIL(game, condition) \
  for (fprintf(stderr, "line %d waits\n", __LINE__); !(condition); nap(2)) poll_game(game)

enum { MAX_IDS = 256, MAX_REQUESTS = 8192 };

typedef struct {
  bool is_answered;
  MeridianStatus status;
  uint64_t version;
} Answer;

typedef struct Game {
  MeridianClient *client;
  // The set as the events tell it: each id's version, or 0.
  uint64_t versions[MAX_IDS];
  size_t enters[MAX_IDS];
  Answer answers[MAX_REQUESTS];
  size_t counts[MERIDIAN_EVENT_KIND_MOVED + 1];
  MeridianStatus end;
  char server[100];
  void (*on_event)(struct Game *, const MeridianEvent *);
} Game;

static inline void nap(long ms) { thrd_sleep(&(struct timespec){.tv_nsec = ms * 1000000}, NULL); }

static inline bool says(MeridianBytes bytes, const char *text) {
  return bytes.length == strlen(text) && memcmp(bytes.data, text, bytes.length) == 0;
}

// Reads every byte that is lent, through a function that the sanitizer watches.
static inline void touch(const void *start, size_t length) {
  static volatile uint8_t sum;
  for (size_t i = 0; i < length; i++) sum += ((const uint8_t *)start)[i];
}

static inline void touch_object(const MeridianObject *object) {
  touch(object->data.data, object->data.length);
  for (uint8_t number = 0; number < 64 && object->internal; number++) {
    MeridianBytes value;
    OK(meridian_property(object, number, &value));
    CHECK((value.length > 0) == (object->properties >> number & 1));
    touch(value.data, value.length);
  }
}

static inline void take_event(Game *game, const MeridianEvent *event) {
  CHECK(game->counts[MERIDIAN_EVENT_KIND_ENDED] == 0);
  game->counts[event->kind]++;
  touch_object(&event->object);
  touch(event->payload.data, event->payload.length);
  touch(event->text, strlen(event->text));
  touch(event->numbers, event->number_count * sizeof *event->numbers);
  uint64_t *held = &game->versions[event->object.id];
  switch (event->kind) {
  case MERIDIAN_EVENT_KIND_ENTER:
  case MERIDIAN_EVENT_KIND_UPDATE:
    CHECK((*held == 0) == (event->kind == MERIDIAN_EVENT_KIND_ENTER));
    CHECK(event->object.version > *held);
    *held = event->object.version;
    game->enters[event->object.id] += event->kind == MERIDIAN_EVENT_KIND_ENTER;
    break;
  case MERIDIAN_EVENT_KIND_LEAVE:
    CHECK(*held == event->object.version);
    *held = 0;
    break;
  case MERIDIAN_EVENT_KIND_ANSWER:
    CHECK(!game->answers[event->request].is_answered);
    CHECK(event->status != MERIDIAN_STATUS_OVER_LIMIT || strstr(event->text, "(--"));
    game->answers[event->request] = (Answer){true, event->status, event->value};
    break;
  case MERIDIAN_EVENT_KIND_CONNECTED:
    snprintf(game->server, sizeof game->server, "%s", event->text);
    break;
  case MERIDIAN_EVENT_KIND_ENDED:
    fprintf(stderr, "ended: %s\n", event->text);
    game->end = event->status;
    break;
  default:
    break;
  }
  if (game->on_event) game->on_event(game, event);
}

// After every poll, the library's set must be the one that its events have told of.
static inline void poll_game(Game *game) {
  const MeridianEvent *events;
  size_t count, held = 0;
  OK(meridian_poll(game->client, &events, &count));
  for (size_t i = 0; i < count; i++) take_event(game, &events[i]);

  static MeridianObject objects[MAX_IDS];
  static MeridianDrawPose poses[MAX_IDS];
  OK(meridian_objects(game->client, objects, MAX_IDS, &count));
  OK(meridian_draw_poses(game->client, poses, MAX_IDS, &count));
  for (size_t id = 0; id < MAX_IDS; id++) held += game->versions[id] != 0;
  CHECK(count == held);
  for (size_t i = 0; i < count; i++) {
    CHECK(game->versions[objects[i].id] == objects[i].version && poses[i].id == objects[i].id);
    CHECK(objects[i].parent == 0 || game->versions[objects[i].parent] != 0);
  }
}

// The harness passes the cluster's addresses, its certificate and tokens in the environment.
static inline Game *open_with(MeridianOptions options, const char *token_name) {
  const char *server = getenv("SERVER");
  options.abi_version = MERIDIAN_ABI_VERSION;
  if (!options.servers) options.servers = &server;
  options.server_count = 1;
  options.trusted_pem = getenv("TRUSTED_PEM");
  options.token = getenv(token_name);
  Game *game = calloc(1, sizeof *game);
  OK(meridian_open(&options, &game->client));
  return game;
}

static inline Game *log_in(const char *token_name, uint64_t id, MeridianPlace place) {
  MeridianChange login = {.id = id, .fields = PLACED, .place = place, .size_mm = 1800};
  Game *game = open_with((MeridianOptions){.login = &login}, token_name);
  UNTIL(game, game->versions[id]);
  return game;
}

static inline void close_game(Game *game) {
  meridian_close(game->client);
  free(game);
}

static inline Answer await(Game *game, uint64_t request) {
  for (; !game->answers[request].is_answered; nap(2)) {
    CHECK(!game->end);
    poll_game(game);
  }
  return game->answers[request];
}

static inline Answer make(Game *game, MeridianChange change) {
  uint64_t request;
  OK(meridian_submit(game->client, &change, &request));
  return await(game, request);
}

// An object that is in the set.
static inline MeridianObject seen(Game *game, uint64_t id) {
  MeridianObject object;
  OK(meridian_object(game->client, id, &object));
  return object;
}
