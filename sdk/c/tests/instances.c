// Finding objects, pinned players, and parcels on one layer.
#include "game.h"

enum { ADA = 1, LAMP = 10, HOME = 9 };
static const MeridianPlace HERE = {100000, 100000, 0};
static const MeridianArea PLOT = {90000, 90000, 110000, 110000};

// What the last find found, copied, since the next poll takes it back.
static struct { size_t count; uint64_t first; } found;

static void remember(Game *game, const MeridianEvent *event) {
  (void)game;
  if (event->kind != MERIDIAN_EVENT_KIND_ANSWER || !event->scan) return;
  found.count = event->scan->owned_count;
  found.first = found.count ? event->scan->owned[0].id : 0;
}

static MeridianStatus find(Game *game, MeridianFilter filter) {
  uint64_t request;
  game->on_event = remember;
  OK(meridian_find(game->client, &filter, &request));
  return await(game, request).status;
}

int main(void) {
  uint64_t request;
  Game *service = open_with((MeridianOptions){0}, "SERVICE");
  OK(make(service, (MeridianChange){.id = ADA, .access = MERIDIAN_ACCESS_VERB_PIN, .access_layer = HOME}).status);
  Game *ada = log_in("ADA", ADA, HERE);
  UNTIL(ada, ada->versions[ADA]);
  OK(meridian_set_frame_rate(ada->client, 50));
  OK(make(service, (MeridianChange){.verb = MERIDIAN_VERB_CREATE, .id = LAMP, .place = HERE, .size_mm = 900, .owner = "ada",
                                    .layer = HOME, .fields = PLACED | MERIDIAN_FIELD_OWNER | MERIDIAN_FIELD_LAYER}).status);

  OK(find(service, (MeridianFilter){.fields = MERIDIAN_FILTER_FIELD_LAYER | MERIDIAN_FILTER_FIELD_AREA, .layer = HOME, .area = PLOT}));
  CHECK(found.count == 2 && found.first == ADA);
  OK(find(service, (MeridianFilter){.owner = "ada"}));
  CHECK(found.count == 1 && found.first == LAMP);
  CHECK(find(service, (MeridianFilter){0}) == MERIDIAN_STATUS_BAD_FILTER);
  CHECK(find(ada, (MeridianFilter){.owner = "ada"}) == MERIDIAN_STATUS_FORBIDDEN);
  CHECK(meridian_find(service->client, &(MeridianFilter){.owner = "ada", .layer = HOME}, NULL) == MERIDIAN_STATUS_INVALID_ARGUMENT);

  MeridianChange move = {.id = LAMP, .fields = MERIDIAN_FIELD_PLACE, .place = {101000, 100000, 0}};
  OK(meridian_set_parcel_on(service->client, HOME, &PLOT, NULL, 0, &request));
  OK(await(service, request).status);
  CHECK(make(ada, move).status == MERIDIAN_STATUS_ON_PARCEL);
  OK(meridian_free_parcel_on(service->client, HOME, &PLOT, &request));
  OK(await(service, request).status);
  OK(make(ada, move).status);
  close_game(service);
  close_game(ada);
  meridian_prepare_to_unload();
}
