// The objects on the map. A server's answer goes to the GPU as it is, and the GPU glides each dot
// from where it was. So a frame costs the page one call for each server, however many dots there are.

/** @import { Point } from "./answers.js" */
/** @import { Camera } from "./camera.js" */

/** A row is an id as a float of two words, and then these. Rows are in order of id. */
export const [X, Y, SIZE, IS_VIEWER, ROW] = [2, 3, 4, 5, 6];
/** A longer move is a teleport, and is shown at once. */
const MAX_GLIDE_MM = 100_000;
const MAX_GLIDE_MS = 1000;
const PICK_PX = 12;

const VERTEX_SHADER = `#version 300 es
layout(location = 0) in ivec4 row;
layout(location = 1) in vec2 trail;
uniform ivec2 centre;
uniform vec2 screenPx;
uniform float pxPerMm, leastPx, remaining;
uniform vec4 objectColour, viewerColour;
flat out vec4 colour;
flat out float radiusPx, hollowness;
void main() {
  // Whole millimetres are subtracted first, since a float can't hold a place on a large land.
  vec2 offset = vec2(row.xy - centre) + trail * remaining;
  gl_Position = vec4(offset * pxPerMm * 2.0 / screenPx, 0.0, 1.0);
  float truePx = float(row.z) * pxPerMm / 2.0;
  radiusPx = clamp(truePx, leastPx * (row.w == 1 ? 2.0 : 1.0), 500.0);
  gl_PointSize = 2.0 * radiusPx + 1.0;
  // So that what stands inside a large object can be seen.
  hollowness = row.w == 1 ? 0.0 : smoothstep(2.0, 5.0, radiusPx);
  colour = row.w == 1 ? viewerColour : objectColour;
  colour.a *= row.w == 1 ? 1.0 : clamp(sqrt(truePx / leastPx), 0.45, 1.0);
}`;

const FRAGMENT_SHADER = `#version 300 es
precision highp float;
flat in vec4 colour;
flat in float radiusPx, hollowness;
out vec4 pixel;
void main() {
  float depthPx = radiusPx - length(gl_PointCoord - 0.5) * (2.0 * radiusPx + 1.0);
  float fill = mix(1.0, max(0.1, 0.6 - 0.5 * abs(depthPx - 0.5)), hollowness);
  pixel = vec4(colour.rgb, 1.0) * colour.a * fill * clamp(depthPx + 0.5, 0.0, 1.0);
}`;

/** The dots of one server, or of the walker's set. */
class Layer {
  ids = new Float64Array();
  rows = new Int32Array();
  /** For each dot, where its glide began, from where it ends. */
  trails = new Float32Array();
  /** How many objects there were to choose from. */
  offered = 0;
  loadedAt = -Infinity;
  glideMs = 1;

  /** @param {WebGL2RenderingContext} gl @param {string} colour */
  constructor(gl, colour) {
    this.colour = colour;
    this.buffers = { rows: gl.createBuffer(), trails: gl.createBuffer() };
  }

  get length() {
    return this.rows.length / ROW;
  }

  /** @param {Float64Array<ArrayBuffer>} ids The rows, seen as floats. */
  load(ids) {
    const [now, rows] = [
      performance.now(),
      new Int32Array(ids.buffer, ids.byteOffset, ids.length * 2),
    ];
    const [trails, remaining] = [new Float32Array(rows.length / 3), this.remaining(now)];
    for (let dot = 0, old = 0; dot < rows.length / ROW; dot++) {
      const id = ids[dot * 3] ?? 0;
      while (this.idOf(old) < id) old++;
      if (this.idOf(old) !== id) continue;
      const { x, y } = this.placeOf(old, remaining);
      const [dx, dy] = [x - (rows[dot * ROW + X] ?? 0), y - (rows[dot * ROW + Y] ?? 0)];
      if (Math.abs(dx) + Math.abs(dy) > MAX_GLIDE_MM) continue;
      trails[dot * 2] = dx;
      trails[dot * 2 + 1] = dy;
    }
    const glideMs = Math.min(Math.max(1.2 * (now - this.loadedAt), 1), MAX_GLIDE_MS);
    Object.assign(this, { ids, rows, trails, glideMs, loadedAt: now });
  }

  /** The share of the glide that is still to come. @param {number} now */
  remaining(now) {
    return Math.min(Math.max(1 - (now - this.loadedAt) / this.glideMs, 0), 1);
  }

  /** @param {number} dot */
  idOf(dot) {
    return this.ids[dot * 3] ?? Infinity;
  }

  /** @param {number} dot @param {number} remaining */
  placeOf(dot, remaining) {
    return {
      x: (this.rows[dot * ROW + X] ?? 0) + (this.trails[dot * 2] ?? 0) * remaining,
      y: (this.rows[dot * ROW + Y] ?? 0) + (this.trails[dot * 2 + 1] ?? 0) * remaining,
    };
  }

  /** @param {number} id */
  find(id) {
    let [low, high] = [0, this.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      if (this.idOf(middle) < id) low = middle + 1;
      else high = middle;
    }
    return this.idOf(low) === id ? low : undefined;
  }
}

export class Dots {
  /** By server. The set's layer is last, and while it is there the rest are dimmed. */
  layers = /** @type {Map<number | "set", Layer>} */ (new Map());
  #gl;
  #program;

  /** @param {WebGL2RenderingContext} gl */
  constructor(gl) {
    this.#gl = gl;
    this.#program = link(gl);
    [0, 1].forEach((attribute) => gl.enableVertexAttribArray(attribute));
    gl.enable(gl.BLEND);
    gl.blendFunc(gl.ONE, gl.ONE_MINUS_SRC_ALPHA);
  }

  /**
   * @param {number | "set"} source @param {string} colour
   * @param {Float64Array<ArrayBuffer>} answer How many objects there were, and then the rows.
   */
  load(source, colour, answer) {
    const gl = this.#gl;
    const layer = this.layers.get(source) ?? new Layer(gl, colour);
    this.layers.set(source, layer);
    layer.offered = answer[0] ?? 0;
    layer.load(answer.subarray(1));
    for (const name of /** @type {const} */ (["rows", "trails"])) {
      gl.bindBuffer(gl.ARRAY_BUFFER, layer.buffers[name]);
      gl.bufferData(gl.ARRAY_BUFFER, layer[name], gl.STREAM_DRAW);
    }
  }

  /** @param {number | "set"} source */
  drop(source) {
    Object.values(this.layers.get(source)?.buffers ?? {}).forEach((it) =>
      this.#gl.deleteBuffer(it),
    );
    this.layers.delete(source);
  }

  /** Where an object is drawn, if it is. @param {number} id @param {number} now */
  placeOf(id, now) {
    for (const layer of [this.layers.get("set"), ...this.layers.values()]) {
      const dot = layer?.find(id);
      if (dot !== undefined) return layer?.placeOf(dot, layer.remaining(now));
    }
  }

  /** The id under the pointer. @param {Point} at @param {Camera} camera @param {boolean} wantsViewer */
  pick(at, camera, wantsViewer) {
    let [best, bestMm] = [0, Infinity];
    for (const layer of this.layers.values()) {
      const remaining = layer.remaining(performance.now());
      for (let dot = 0; dot < layer.length; dot++) {
        if (wantsViewer && !layer.rows[dot * ROW + IS_VIEWER]) continue;
        const { x, y } = layer.placeOf(dot, remaining);
        const awayMm = Math.hypot(x - at.x, y - at.y);
        const reachMm = Math.max(PICK_PX / camera.pxPerMm, (layer.rows[dot * ROW + SIZE] ?? 0) / 2);
        if (awayMm < Math.min(reachMm, bestMm)) [best, bestMm] = [layer.idOf(dot), awayMm];
      }
    }
    return best;
  }

  /** @param {Camera} camera @param {number} now */
  draw(camera, now) {
    const gl = this.#gl;
    const uniform = (/** @type {string} */ name) => gl.getUniformLocation(this.#program, name);
    camera.cover(/** @type {HTMLCanvasElement} */ (gl.canvas));
    gl.viewport(0, 0, gl.canvas.width, gl.canvas.height);
    gl.clearColor(9 / 255, 13 / 255, 20 / 255, 1);
    gl.clear(gl.COLOR_BUFFER_BIT);
    gl.uniform2i(uniform("centre"), camera.x, camera.y);
    gl.uniform2f(uniform("screenPx"), gl.canvas.width, gl.canvas.height);
    gl.uniform1f(uniform("pxPerMm"), camera.pxPerMm * devicePixelRatio);

    const set = this.layers.get("set");
    for (const layer of [...this.layers.values()].sort((a, b) => +(a === set) - +(b === set))) {
      const objectColour = layer === set ? [1, 1, 1, 1] : [0.6, 0.66, 0.77, set ? 0.4 : 0.75];
      gl.uniform4fv(uniform("objectColour"), objectColour);
      gl.uniform4fv(uniform("viewerColour"), [...channels(layer.colour), 1]);
      gl.uniform1f(uniform("leastPx"), (layer === set ? 1.6 : 1) * devicePixelRatio);
      gl.uniform1f(uniform("remaining"), layer.remaining(now));
      gl.bindBuffer(gl.ARRAY_BUFFER, layer.buffers.rows);
      gl.vertexAttribIPointer(0, 4, gl.INT, ROW * 4, X * 4);
      gl.bindBuffer(gl.ARRAY_BUFFER, layer.buffers.trails);
      gl.vertexAttribPointer(1, 2, gl.FLOAT, false, 0, 0);
      gl.drawArrays(gl.POINTS, 0, layer.length);
    }
  }
}

/** @param {WebGL2RenderingContext} gl */
function link(gl) {
  const program = gl.createProgram();
  for (const source of [VERTEX_SHADER, FRAGMENT_SHADER]) {
    const kind = source === VERTEX_SHADER ? gl.VERTEX_SHADER : gl.FRAGMENT_SHADER;
    const shader = /** @type {WebGLShader} */ (gl.createShader(kind));
    gl.shaderSource(shader, source);
    gl.compileShader(shader);
    gl.attachShader(program, shader);
  }
  gl.linkProgram(program);
  if (!gl.getProgramParameter(program, gl.LINK_STATUS)) {
    throw new Error(`the map's shaders don't link: ${gl.getProgramInfoLog(program)}`);
  }
  gl.useProgram(program);
  return program;
}

/** @param {string} colour As in `#4fb8ff`. */
function channels(colour) {
  return [1, 3, 5].map((at) => parseInt(colour.slice(at, at + 2), 16) / 255);
}
