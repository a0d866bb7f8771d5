// The words and figures around the map. Each function makes one panel's contents afresh.

import { CAMERA_LAYER } from "./meridian.js";
import { count, distance, element, length, plural } from "./text.js";

/** @import { Cluster, Server } from "./cluster.js" */
/** @import { Pick } from "./pick.js" */

/** The walker's set is counted in these bands of size, each up to its bound. */
const BANDS = [
  { name: "under 50 cm", belowMm: 500 },
  { name: "50 cm to 3 m", belowMm: 3000 },
  { name: "3 m to 30 m", belowMm: 30_000 },
  { name: "over 30 m", belowMm: Infinity },
];

/** @param {Cluster} cluster */
export function totals({ servers, answering, flows }) {
  /** @param {string} figure @param {string} name */
  const total = (figure, name) => element("span", element("b", figure), faint(name));
  const sum = (/** @type {number[]} */ all) => all.reduce((a, b) => a + b, 0);
  const viewers = sum(answering.map(({ pulse }) => pulse?.health.viewers ?? 0));
  return [
    total(`${answering.length} of ${servers.size}`, "servers"),
    total(count(viewers), viewers === 1 ? "viewer" : "viewers"),
    total(count(sum(answering.map(({ load }) => load))), "load/s"),
    total(count(sum([...flows.values()].map(({ perS }) => perS))), "handoffs/s"),
  ];
}

/** @param {Cluster} cluster */
export function servers({ servers, answering, regions }) {
  const most = Math.max(1, ...answering.map(({ pulse }) => pulse?.health.viewers ?? 0));
  return [...servers.values()].map((server) => {
    const viewers = server.pulse?.health.viewers ?? 0;
    const owned = plural(regions.filter(({ owner }) => owner === server).length, "region");
    return element(
      server.state === "down" ? "li.down" : "li",
      element(
        "div.row",
        element("b", named(server)),
        element(`small.${server.tone}`, server.state),
      ),
      element(
        "div.row",
        faint(owned),
        faint(server.pulse ? plural(viewers, "viewer") : "no answer"),
      ),
      bar(viewers / most, server.colour),
    );
  });
}

/** Each crowd's team, and how full its members are. @param {Cluster} cluster */
export function crowds({ answering }) {
  const shares = answering.flatMap((server) => {
    const { crowds = [], seats = 0, seats_taken = 0 } = server.pulse?.health ?? {};
    return crowds.map((share) => ({ server, fullness: seats_taken / (seats || 1), ...share }));
  });
  if (shares.length === 0) return [hint("No region needs helpers.")];
  const regions = [...new Set(shares.map(({ region }) => region))].sort((a, b) => a - b);
  return regions.map((id) => {
    const team = shares.filter(({ region }) => region === id);
    const viewers = team.reduce((sum, it) => sum + it.viewers, 0);
    const size = `${plural(viewers, "viewer")} on ${plural(team.length, "server")}`;
    const members = team.map(({ server, viewers, is_ready, fullness }) => {
      const part = `${count(viewers)}, ${Math.round(100 * fullness)}% full`;
      return element("div.row", named(server), faint(is_ready ? part : "loading"));
    });
    return element("li", element("div.row", element("b", `R${id}`), faint(size)), ...members);
  });
}

/** The slowest of the last minute, on all servers. @param {Cluster} cluster */
export function slowSteps({ answering }) {
  const steps = answering.flatMap((server) =>
    (server.pulse?.slow_steps ?? []).map((step) => ({ server, ...step })),
  );
  if (steps.length === 0) return [hint("None took over 20 ms in the last minute.")];
  steps.sort((a, b) => b.length_ms - a.length_ms);
  return steps.slice(0, 3).map(({ server, at_ms, text }) => {
    const at = new Date(at_ms).toLocaleTimeString("en-GB");
    return element("li", faint(at), element("span", named(server), `: ${text}`));
  });
}

/** @param {Cluster} cluster */
export function events({ events }) {
  return events.map(({ at, tone, text }) =>
    element("li", faint(at.toLocaleTimeString("en-GB")), element(`span.${tone}`, text)),
  );
}

/** @param {Pick} pick @param {Cluster} cluster */
export function object({ objectId, object, viewServer, isAnswered }, { regions, servers }) {
  if (!objectId) return [hint("Click any dot to see its owner, its boundary and its edges.")];
  if (!object)
    return [hint(isAnswered ? `No server that answers has object ${objectId}.` : "Asking…")];
  const { place, edges, parent, offset, root, children } = object;
  const level = edges[0]?.level ? ` at level ${edges[0].level}` : "";
  return [
    fact("Owner", named(regions[object.region]?.owner), `, region ${object.region}`),
    ...(viewServer === undefined ? [] : [fact("View on", named(servers.get(viewServer)))]),
    fact("Version", count(object.version)),
    fact("Place", metres(place)),
    ...(offset ? [fact("Hangs from", `#${parent} at ${metres(offset)}, root #${root}`)] : []),
    ...(children.length ? [fact("Carries", children.map((id) => `#${id}`).join(" "))] : []),
    fact("Size", `${length(object.size_mm)}, with ${plural(object.data_bytes, "byte")}`),
    fact("Kind", object.is_avatar ? "An avatar" : "An object"),
    ...object.properties.map(([number, value]) => fact(`Property ${number}`, abridged(value))),
    ...object.events.slice(-3).map((payload) => fact("Just emitted", abridged(payload))),
    ...rights(object),
    fact("Seen within", length(object.sight_mm)),
    fact("Edges", `${edges.length}${level}, on ${servers.get(object.server)?.name}`),
  ];
}

/** An object's layer and control, and an avatar's settings, where it has any.
 * @param {import("./answers.js").Mirrored} object */
function rights({ layer, control, settings, area }) {
  const holder = control.holder === null ? "Nobody" : `Avatar ${control.holder}`;
  const facts = {
    Layer: layer === CAMERA_LAYER ? "None: it is a camera" : layer && `${layer}`,
    Control:
      control.term &&
      `${holder} since version ${control.term}${control.is_claimable ? ", claimable" : ""}`,
    Threshold: settings.threshold,
    "Sees layers": settings.layers.join(", "),
    "Subscribes to":
      area && `${area.min.map(length).join(", ")} to ${area.max.map(length).join(", ")}`,
  };
  return Object.entries(facts).flatMap(([name, value]) => (value ? [fact(name, value)] : []));
}

/** @param {import("./meridian.js").Place} place */
function metres({ x, y, z }) {
  return `${[x, y, z].map((mm) => (mm / 1000).toFixed(1)).join(", ")} m`;
}

/** The steps by which an object gets into a set, and at which one this one stops.
 * @param {Pick} pick @param {Cluster} cluster */
export function why({ viewerId, viewer, object, isNear, isVisible, isAnswered }, { servers }) {
  if (!viewerId)
    return [hint("Shift-click a viewer to see why it does or doesn't see the object.")];
  if (!viewer)
    return [
      hint(isAnswered ? `No server that answers runs a view for avatar ${viewerId}.` : "Asking…"),
    ];
  const server = servers.get(viewer.server)?.name;
  const sees = plural(viewer.set_size, "object");
  if (!object)
    return [hint(`Its view is on ${server}, and it sees ${sees}. Click an object to ask why.`)];

  const layer = object.layer === CAMERA_LAYER ? "a camera" : `its layer, ${object.layer}`;
  const awayMm = distance(viewer.place, object.place);
  const ratio = awayMm ? Number((object.size_mm / awayMm).toPrecision(3)) : "∞";
  const rule = `${length(object.size_mm)} / ${length(awayMm)} = ${ratio} ${isNear ? ">" : "≤"} ${viewer.threshold}`;
  const margin = `${length(Math.abs((viewer.sight_mm ?? object.sight_mm) - awayMm))} ${isNear ? "inside" : "outside"}`;
  const [isMirrored, isLate] = [object.server === viewer.server, isVisible !== viewer.is_held];
  const sent = viewer.is_held ? `It is in the set of ${sees}` : `It is not in the set of ${sees}`;
  const kept = object.children.length ? ", for what hangs from it" : ", and is about to leave";
  const late = isVisible ? ", and is about to enter" : kept;
  return [
    element(
      `div.verdict.${isVisible ? "good" : "bad"}`,
      element("b", isVisible ? "Visible" : "Not visible"),
      element("span", rule),
    ),
    step(isMirrored, isMirrored ? `${server} mirrors it` : `No feed has brought it to ${server}`),
    step(
      viewer.is_candidate,
      `The viewer's cell is ${viewer.is_candidate ? "inside" : "outside"} its edges`,
    ),
    step(isNear, `The viewer is ${margin} its boundary`),
    ...(object.layer
      ? [step(viewer.is_allowed, `It ${viewer.is_allowed ? "may" : "may not"} see ${layer}`)]
      : []),
    step(viewer.is_held, sent + (isLate ? late : "")),
    ...(viewer.is_throttled
      ? [hint("Updates of distant objects are slowed, to fit its budget.")]
      : []),
  ];
}

/** @param {import("./walker.js").Walker | undefined} walker @param {Cluster} cluster */
export function walker(walker, { servers }) {
  if (!walker) return [hint("Log in at the middle of the map, and walk with W A S D. Shift runs.")];
  const { client, moves } = walker;
  const server = [...servers.values()].find(
    ({ listing }) => listing.profile.client_url === client.server,
  );
  const sizesMm = Array.from(client.objects.values(), ({ sizeMm }) => sizeMm);
  const bands = BANDS.map(({ name, belowMm }, n) => {
    const fromMm = BANDS[n - 1]?.belowMm ?? 0;
    const members = sizesMm.filter((mm) => fromMm <= mm && mm < belowMm).length;
    const share = bar(members / Math.max(sizesMm.length, 1), "#c9d3e6");
    return element("div.row.band", faint(name), share, element("span", count(members)));
  });
  const latest = moves
    .slice(-4)
    .reverse()
    .map(({ object, hasEntered, awayMm }) =>
      element(
        "li.row",
        element(
          hasEntered ? "span.good" : "span.bad",
          `#${object.id} ${hasEntered ? "entered" : "left"}`,
        ),
        faint(`${length(object.sizeMm)} at ${length(awayMm)}`),
      ),
    );
  return [
    fact("Connected to", server ? named(server) : "connecting…"),
    fact("In its set", plural(sizesMm.length, "object")),
    ...bands,
    element("ol.moves", ...latest),
  ];
}

/** @param {string} text */
const faint = (text) => element("small", text);

/** @param {string} text */
const hint = (text) => element("p.faint", text);

/** @param {string} name @param {(Node | string)[]} value */
const fact = (name, ...value) => element("div.row", faint(name), element("span", ...value));

/** @param {boolean} passes @param {string} text */
const step = (passes, text) =>
  element(
    "div.step",
    element(passes ? "b.good" : "b.bad", passes ? "✓" : "✕"),
    element("span", text),
  );

/** @param {Server | undefined} server */
function named(server) {
  if (!server) return element("span.bad", "none");
  const swatch = element("i.swatch");
  swatch.style.background = server.colour;
  return element("span", swatch, server.name);
}

/** @param {number} share @param {string} background */
function bar(share, background) {
  const fill = element("i");
  Object.assign(fill.style, { width: `${100 * share}%`, background });
  return element("div.bar", fill);
}

/** @param {string} text */
function abridged(text) {
  return text.length > 40 ? `${text.slice(0, 39)}…` : text;
}
