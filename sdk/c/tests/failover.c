// Two players walk with their things while the server under them is killed. Every change must be
// made exactly once and in order, and both must end up seeing the last of each.
#include "game.h"

enum { THINGS = 8, STEPS = 60, KILL_AT = 20 };

static uint64_t thing(int player, int index) { return 10 * (player + 1) + index; }

// They cross the corner where four regions meet.
static MeridianPlace place_at(uint64_t id, int step) {
  return (MeridianPlace){250000 + 200 * step + 50 * (int)id, 250000 + 200 * step, 0};
}

// A thing's data is its version, so any state that was pieced together wrongly shows.
static void check_state(Game *game, const MeridianEvent *event) {
  (void)game;
  const MeridianObject *object = &event->object;
  if (event->kind > MERIDIAN_EVENT_KIND_LEAVE || object->id < 10) return;
  char version[24];
  snprintf(version, sizeof version, "%d", (int)object->version);
  CHECK(says(object->data, version));
  CHECK(object->pose.place.x == place_at(object->id, object->version - 1).x);
}

int main(void) {
  Game *games[] = {log_in("ADA", 1, place_at(1, 0)), log_in("BOB", 2, place_at(2, 0))};
  static uint64_t requests[2][THINGS][STEPS];
  for (int step = 0; step < STEPS; step++) {
    for (int player = 0; player < 2; player++) {
      Game *game = games[player];
      game->on_event = check_state;
      MeridianPlace place = place_at(player + 1, step);
      OK(meridian_move_latest(game->client, player + 1, &place, NULL, NULL));
      for (int index = 0; index < THINGS; index++) {
        // The library must have copied this by the time that it is freed.
        char *version = malloc(12);
        snprintf(version, 12, "%d", step + 1);
        uint64_t id = thing(player, index);
        MeridianChange change = {.verb = step ? MERIDIAN_VERB_UPDATE : MERIDIAN_VERB_CREATE,
                                 .id = id, .fields = PLACED | MERIDIAN_FIELD_DATA,
                                 .place = place_at(id, step), .size_mm = 900, .data = BYTES(version)};
        OK(meridian_submit(game->client, &change, &requests[player][index][step]));
        free(version);
        if (step == 0) OK(await(game, requests[player][index][0]).status);
      }
      poll_game(game);
    }
    if (step == KILL_AT) {
      printf("kill %s\n", games[0]->server);
      fflush(stdout);
    }
    nap(100);
  }

  for (int player = 0; player < 2; player++) {
    for (int index = 0; index < THINGS; index++) {
      for (int step = 0; step < STEPS; step++) {
        Answer answer = await(games[player], requests[player][index][step]);
        CHECK(answer.status == MERIDIAN_STATUS_OK && answer.version == (uint64_t)step + 1);
      }
    }
  }
  for (int viewer = 0; viewer < 2; viewer++) {
    Game *game = games[viewer];
    for (int n = 0; n < 2 * THINGS; n++) UNTIL(game, game->versions[thing(n % 2, n / 2)] == STEPS);
    UNTIL(game, seen(game, 1).pose.place.x == place_at(1, STEPS - 1).x);
  }
  CHECK(games[0]->counts[MERIDIAN_EVENT_KIND_LOST] >= 1);
  CHECK(games[0]->counts[MERIDIAN_EVENT_KIND_CONNECTED] >= 2);
  close_game(games[0]);
  close_game(games[1]);
  meridian_prepare_to_unload();
}
