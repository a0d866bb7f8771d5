// The cases of sdk/oversized.txt, which the tests of every SDK read. Its path is the argument.
#include "game.h"

#define IS(name) (strcmp(kind, name) == 0)
#define NAMED(name) if (strcmp(text, #name) == 0) return MERIDIAN_STATUS_##name

enum { CUP = 2, MOST = 5000000 };

static MeridianStatus status_named(const char *text) {
  NAMED(DATA_TOO_LONG);
  NAMED(PROPERTIES_TOO_LONG);
  NAMED(BAD_OUTFIT);
  NAMED(TOO_MANY_LAYERS);
  NAMED(BAD_RULE);
  NAMED(BAD_DEAL);
  NAMED(TOO_LONG);
  NAMED(OFF_LAND);
  CHECK(!"the refusal is known");
  return MERIDIAN_STATUS_OK;
}

static MeridianStatus ask(MeridianClient *client, const char *kind, size_t size, uint64_t *request) {
  static char text[MOST + 1];
  static uint32_t layers[MOST];
  static const char *names[MOST];
  CHECK(size <= MOST);
  for (size_t i = 0; i < size; i++) text[i] = 'x', layers[i] = i + 1, names[i] = "ada";
  text[size] = 0;
  MeridianBytes bytes = BYTES(text);
  MeridianArea area = {.max_x = 1000, .max_y = 1000};
  if (IS("banned")) return meridian_ban(client, text, 0, "", request);
  if (IS("reason")) return meridian_ban(client, "eve", 0, text, request);
  if (IS("tenant")) return meridian_set_parcel(client, &area, &(const char *){text}, 1, request);
  if (IS("tenants")) return meridian_set_parcel(client, &area, names, size, request);
  if (IS("call")) return meridian_call(client, bytes.data, size, request);
  if (IS("message")) return meridian_send(client, "ada", 0, bytes.data, size, request);
  if (IS("addressee")) return meridian_send(client, text, 0, NULL, 0, request);
  if (IS("region")) return meridian_scan(client, size, request);

  MeridianProperty property = {.value = bytes};
  MeridianGarment garment = {.size_mm = 1, .data = bytes};
  MeridianChange change = {.id = CUP};
  static MeridianChange parts[5000];
  for (size_t i = 0; i < 5000; i++) parts[i] = (MeridianChange){.id = CUP + i};
  if (IS("part")) parts->private_properties = &property, parts->private_property_count = 1;
  if (IS("deal") || IS("parts") || IS("part"))
    return meridian_transact(client, IS("deal") ? text : "sale", parts, IS("parts") ? size : 1, request);
  if (IS("data") || IS("layers") || IS("first-owner"))
    change = (MeridianChange){.verb = MERIDIAN_VERB_CREATE, .id = 3, .fields = PLACED, .size_mm = 1};
  if (IS("event")) change.verb = MERIDIAN_VERB_EMIT;
  if (IS("data") || IS("event")) change.fields |= MERIDIAN_FIELD_DATA, change.data = bytes;
  else if (IS("owner") || IS("first-owner")) change.fields |= MERIDIAN_FIELD_OWNER, change.owner = text;
  else if (IS("property")) change.properties = &property, change.property_count = 1;
  else if (IS("private")) change.private_properties = &property, change.private_property_count = 1;
  else if (IS("expected")) change.expected_private_properties = &property, change.expected_private_property_count = 1;
  else if (IS("expected-owner")) change.fields = MERIDIAN_FIELD_EXPECTED_OWNER, change.expected_owner = text;
  else if (IS("garment")) change.outfit = &garment, change.garment_count = 1;
  else if (IS("layers")) change.seen_layers = layers, change.seen_layer_count = size;
  else CHECK(!"the kind of request is known");
  return meridian_submit(client, &change, request);
}

int main(int count, char **arguments) {
  FILE *table = fopen(arguments[count - 1], "r");
  CHECK(table);
  Game *game = open_with((MeridianOptions){0}, "SERVICE");
  OK(make(game, (MeridianChange){.verb = MERIDIAN_VERB_CREATE, .id = CUP, .fields = PLACED, .size_mm = 1}).status);
  uint64_t request;
  for (char line[200], kind[200], refusal[200]; fgets(line, sizeof line, table);) {
    if (line[0] == '#') continue;
    size_t size;
    fputs(line, stderr);
    CHECK(sscanf(line, "%s %zu %s", kind, &size, refusal) == 3);
    MeridianStatus status = ask(game->client, kind, size, &request);
    CHECK((status ? status : await(game, request).status) == status_named(refusal));
    OK(meridian_read(game->client, CUP, &request));
    OK(await(game, request).status);
  }
  fclose(table);
  OK(meridian_log_out(game->client, &request));
  UNTIL(game, game->end);
  CHECK(game->answers[request].is_answered && game->end == MERIDIAN_STATUS_ENDED);
  OK(game->answers[request].status);
  close_game(game);
}
