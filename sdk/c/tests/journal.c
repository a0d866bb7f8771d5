// The regions' journals of edits.
#include "game.h"

enum { ADA = 1, CUP = 10, REGIONS = 4, BYTES = 1 << 20 };
static const MeridianPlace HERE = {100000, 100000, 0};

// What has been read: each region's cursor, and the cup's entries by version.
static char cursors[REGIONS][65], story[8][40];
static uint32_t region;
static size_t taken, gaps;

static void take(Game *game, const MeridianEvent *event) {
  (void)game;
  for (size_t i = 0; event->scan && i < event->scan->journal_count; i++, taken++) {
    const MeridianJournalEntry *it = &event->scan->journal[i];
    strcpy(cursors[region], it->cursor);
    gaps += it->kind == MERIDIAN_ENTRY_KIND_GAP;
    if (it->id != CUP) continue;
    MeridianBytes before = it->before ? it->before->data : BYTES("-"), after = it->after ? it->after->data : BYTES("-");
    snprintf(story[it->version], sizeof *story, "%d %d %s %.*s %.*s", it->kind, it->by, it->name, (int)before.length,
             before.data, (int)after.length, after.data);
  }
}

static MeridianStatus keep(Game *game, uint64_t bytes) {
  uint64_t request;
  OK(meridian_keep_journal(game->client, bytes, &request));
  return await(game, request).status;
}

static MeridianStatus read_after(Game *game, uint32_t from, const char *cursor) {
  uint64_t request;
  OK(meridian_read_journal(game->client, from, cursor, &request));
  return await(game, request).status;
}

static size_t read_all(Game *game) {
  for (taken = 0, region = 0; region < REGIONS; region++) OK(read_after(game, region, cursors[region]));
  return taken;
}

int main(void) {
  Game *service = open_with((MeridianOptions){0}, "SERVICE"), *ada = log_in("ADA", ADA, HERE);
  service->on_event = take;
  CHECK(read_after(service, 0, NULL) == MERIDIAN_STATUS_NO_JOURNAL);
  CHECK(keep(service, 16) == MERIDIAN_STATUS_BAD_JOURNAL_SIZE);
  CHECK(keep(ada, BYTES) == MERIDIAN_STATUS_FORBIDDEN);
  OK(keep(service, BYTES));
  CHECK(read_after(ada, 0, NULL) == MERIDIAN_STATUS_FORBIDDEN);
  CHECK(read_after(service, REGIONS, NULL) == MERIDIAN_STATUS_OFF_LAND);
  CHECK(read_after(service, 0, "yesterday") == MERIDIAN_STATUS_BAD_CURSOR);

  OK(make(ada, (MeridianChange){.verb = MERIDIAN_VERB_CREATE, .id = CUP, .fields = PLACED | MERIDIAN_FIELD_DATA, .place = HERE, .size_mm = 100, .data = BYTES("red")}).status);
  OK(make(service, (MeridianChange){.id = CUP, .fields = MERIDIAN_FIELD_DATA, .data = BYTES("blue")}).status);
  OK(make(ada, (MeridianChange){.verb = MERIDIAN_VERB_DELETE, .id = CUP}).status);
  CHECK(read_all(service) == 3 && read_all(service) == 0 && gaps == 0);
  CHECK(!strcmp(story[1], "1 2 ada - red") && !strcmp(story[2], "2 1  red blue") && !strcmp(story[3], "4 2 ada blue -"));

  OK(keep(service, 0));
  OK(keep(service, BYTES));
  CHECK(read_all(service) == REGIONS && gaps == REGIONS);
  close_game(service);
  close_game(ada);
}
