// Paints boxes on flat ground with WebGL 2, in sunlight and haze. Lengths are metres, and z is up.

/** @typedef {{ x: number, y: number, z: number }} Point */
/** @typedef {Point & { yaw: number, pitch: number }} Eyes */
/**
 * A box about its middle. On the ground only its top is painted, and `hole` makes that a ring
 * whose inner radius is that share of its outer one.
 * @typedef {Point & { yaw: number, length: number, width: number, height: number, colour: number,
 *   hole?: number }} Box
 */

/** The picture is 55 degrees high. */
const ZOOM = 1 / Math.tan((55 / 2) * (Math.PI / 180));
const [GROUND, SHADOWS, BOXES] = [0, 1, 2];
const FLOATS_PER_BOX = 12;

const VERTICES = `#version 300 es
layout(location = 0) in vec4 middleAndYaw;
layout(location = 1) in vec4 sidesAndHole;
layout(location = 2) in vec4 paint;
uniform int pass;
uniform vec3 eyes;
uniform mat3 lens;
out vec4 colour;
out vec3 onFace;
out float depth;

const vec3 SUN = normalize(vec3(70, -60, 110));
const vec2 CORNERS[6] = vec2[](vec2(-1, -1), vec2(1, -1), vec2(1, 1), vec2(-1, -1), vec2(1, 1), vec2(-1, 1));
const float NEAREST = 0.2;

void main() {
  // Six vertices make a face, and the top comes first.
  int face = gl_VertexID / 6;
  float side = face < 3 ? 1.0 : -1.0;
  vec3 axis = vec3(equal(ivec3(face % 3), ivec3(1, 2, 0)));
  vec2 corner = CORNERS[gl_VertexID % 6];
  vec3 onCube = side * axis + side * corner.x * axis.zxy + corner.y * axis.yzx;

  float yaw = middleAndYaw.w;
  mat3 turn = mat3(cos(yaw), sin(yaw), 0, -sin(yaw), cos(yaw), 0, 0, 0, 1);
  vec3 place = middleAndYaw.xyz + turn * (onCube * sidesAndHole.xyz / 2.0);
  vec3 normal = turn * (side * axis);
  float light = 0.76 + 0.05 * normal.z + 0.25 * max(dot(normal, SUN), 0.0);
  colour = vec4(paint.rgb * light, 1);
  if (pass == ${SHADOWS}) {
    place = vec3(place.xy - SUN.xy * max(place.z, 0.0) / SUN.z, 0);
    colour = vec4(0, 0, 0.1, 0.14);
  }
  onFace = vec3(corner, sidesAndHole.w);

  vec3 seen = (place - eyes) * lens;
  depth = seen.z;
  gl_Position = vec4(seen.xy, depth - 2.0 * NEAREST, depth);
}`;

const PIXELS = `#version 300 es
precision highp float;
in vec4 colour;
in vec3 onFace;
in float depth;
out vec4 pixel;

const vec3 HAZE = vec3(0.89, 0.94, 0.97);

void main() {
  float radius = length(onFace.xy), hole = onFace.z;
  if (hole >= 0.0 && (radius < hole || radius > 1.0)) discard;
  pixel = vec4(mix(colour.rgb, HAZE, smoothstep(60.0, 1900.0, depth)), 1) * colour.a;
}`;

export class Painter {
  #gl;
  #program;
  #ground;
  /** @type {Point} */
  #eyes = { x: 0, y: 0, z: 0 };
  /** Three rows, which give how far a point is to the right, up and ahead. */
  #lens = lensOf({ x: 0, y: 0, z: 0, yaw: 0, pitch: 0 });

  /**
   * @param {HTMLCanvasElement} canvas The sky is whatever lies behind it.
   * @param {Box[]} ground Each sheet is painted over the last.
   */
  constructor(canvas, ground) {
    const gl = canvas.getContext("webgl2", { stencil: true });
    if (!gl) throw new Error("This browser has no WebGL 2, which the town is drawn with");
    this.#gl = gl;
    this.#program = setUp(gl);
    this.#ground = ground;
    // A browser may take the context away, as when a laptop sleeps.
    canvas.addEventListener("webglcontextlost", (event) => event.preventDefault());
    canvas.addEventListener("webglcontextrestored", () => (this.#program = setUp(gl)));
  }

  /**
   * @param {Box[]} boxes
   * @param {Eyes} eyes
   */
  paint(boxes, eyes) {
    const gl = this.#gl;
    const density = Math.min(devicePixelRatio, 2);
    const [width, height] = [Math.ceil(innerWidth * density), Math.ceil(innerHeight * density)];
    if (gl.canvas.width !== width || gl.canvas.height !== height) {
      Object.assign(gl.canvas, { width, height });
    }
    gl.viewport(0, 0, width, height);
    gl.clear(gl.COLOR_BUFFER_BIT | gl.DEPTH_BUFFER_BIT | gl.STENCIL_BUFFER_BIT);

    [this.#eyes, this.#lens] = [eyes, lensOf(eyes)];
    const rows = Object.values(this.#lens).flatMap(({ x, y, z }) => [x, y, z]);
    gl.uniform3f(gl.getUniformLocation(this.#program, "eyes"), eyes.x, eyes.y, eyes.z);
    gl.uniformMatrix3fv(gl.getUniformLocation(this.#program, "lens"), false, rows);

    load(gl, this.#ground);
    this.#draw(GROUND, this.#ground.length);
    load(gl, boxes);
    // The stencil lets each pixel be darkened once, however many shadows fall on it.
    gl.enable(gl.STENCIL_TEST);
    this.#draw(SHADOWS, boxes.length);
    gl.disable(gl.STENCIL_TEST);
    gl.enable(gl.DEPTH_TEST);
    this.#draw(BOXES, boxes.length);
    gl.disable(gl.DEPTH_TEST);
  }

  /**
   * Where a point is on the screen, in pixels, unless it is out of the last picture.
   * @param {Point} point
   * @returns {{ x: number, y: number } | undefined}
   */
  pixelOf(point) {
    const [eyes, { right, up, ahead }] = [this.#eyes, this.#lens];
    const along = (/** @type {Point} */ row) =>
      (point.x - eyes.x) * row.x + (point.y - eyes.y) * row.y + (point.z - eyes.z) * row.z;
    const depth = along(ahead);
    const [x, y] = [along(right) / depth, along(up) / depth];
    if (depth <= 0 || Math.max(Math.abs(x), Math.abs(y)) > 1) return undefined;
    return { x: ((1 + x) / 2) * innerWidth, y: ((1 - y) / 2) * innerHeight };
  }

  /**
   * @param {number} pass
   * @param {number} count
   */
  #draw(pass, count) {
    const gl = this.#gl;
    gl.uniform1i(gl.getUniformLocation(this.#program, "pass"), pass);
    gl.drawArraysInstanced(gl.TRIANGLES, 0, pass === GROUND ? 6 : 36, count);
  }
}

/**
 * @param {Eyes} eyes
 * @returns {{ right: Point, up: Point, ahead: Point }}
 */
function lensOf({ yaw, pitch }) {
  const [cos, sin, level, rise] = [Math.cos(yaw), Math.sin(yaw), Math.cos(pitch), Math.sin(pitch)];
  const across = (ZOOM * innerHeight) / innerWidth;
  return {
    right: { x: sin * across, y: -cos * across, z: 0 },
    up: { x: -cos * rise * ZOOM, y: -sin * rise * ZOOM, z: level * ZOOM },
    ahead: { x: cos * level, y: sin * level, z: rise },
  };
}

/**
 * @param {WebGL2RenderingContext} gl
 * @returns {WebGLProgram}
 */
function setUp(gl) {
  const program = gl.createProgram();
  for (const kind of [gl.VERTEX_SHADER, gl.FRAGMENT_SHADER]) {
    const shader = /** @type {WebGLShader} */ (gl.createShader(kind));
    gl.shaderSource(shader, kind === gl.VERTEX_SHADER ? VERTICES : PIXELS);
    gl.compileShader(shader);
    gl.attachShader(program, shader);
  }
  gl.linkProgram(program);
  if (!gl.getProgramParameter(program, gl.LINK_STATUS)) {
    throw new Error(`The town's shaders don't work here: ${gl.getProgramInfoLog(program)}`);
  }
  gl.useProgram(program);

  gl.bindBuffer(gl.ARRAY_BUFFER, gl.createBuffer());
  for (const input of [0, 1, 2]) {
    gl.enableVertexAttribArray(input);
    gl.vertexAttribPointer(input, 4, gl.FLOAT, false, 4 * FLOATS_PER_BOX, 16 * input);
    gl.vertexAttribDivisor(input, 1);
  }
  gl.enable(gl.CULL_FACE);
  gl.enable(gl.BLEND);
  gl.blendFunc(gl.ONE, gl.ONE_MINUS_SRC_ALPHA);
  gl.stencilFunc(gl.EQUAL, 0, 0xff);
  gl.stencilOp(gl.KEEP, gl.KEEP, gl.INCR);
  return program;
}

/**
 * @param {WebGL2RenderingContext} gl
 * @param {Box[]} boxes
 */
function load(gl, boxes) {
  const floats = new Float32Array(boxes.length * FLOATS_PER_BOX);
  boxes.forEach(({ x, y, z, yaw, length, width, height, hole = -1, colour }, index) => {
    const paint = [16, 8, 0].map((shift) => ((colour >> shift) & 255) / 255);
    floats.set([x, y, z, yaw, length, width, height, hole, ...paint], index * FLOATS_PER_BOX);
  });
  gl.bufferData(gl.ARRAY_BUFFER, floats, gl.STREAM_DRAW);
}
