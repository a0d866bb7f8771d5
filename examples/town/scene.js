// Draws things in 3D with three.js. It draws all that it is given: there is no draw distance.

import { boxesOf, ownColour } from "./looks.js";
import * as THREE from "./three/three.js";
import { beside, GARDEN, START, TRACK } from "./town.js";

const MAX_BOXES = 60_000;
/** A little over the heads of a crowd. */
const EYES_ABOVE_MIDDLE = 1.2;
const HAZE = 0xe3f0f7;

export class Scene {
  #renderer;
  #scene = new THREE.Scene();
  #camera = new THREE.PerspectiveCamera(55, 1, 0.2, 6000);
  #sun = new THREE.DirectionalLight(0xfff3dd, 1.7);
  #boxes = new THREE.InstancedMesh(new THREE.BoxGeometry(), paint(0xffffff), MAX_BOXES);

  constructor(canvas, world) {
    // The sky is the page's background.
    this.#renderer = new THREE.WebGLRenderer({ canvas, antialias: true, alpha: true });
    this.#renderer.setPixelRatio(Math.min(devicePixelRatio, 2));
    this.#renderer.shadowMap.enabled = this.#sun.castShadow = true;
    Object.assign(this.#sun.shadow.camera, { left: -60, right: 60, top: 60, bottom: -60 });
    Object.assign(this.#sun.shadow, { normalBias: 0.06, intensity: 0.7 });
    this.#sun.shadow.mapSize.set(2048, 2048);
    Object.assign(this.#boxes, { castShadow: true, receiveShadow: true, frustumCulled: false });
    this.#boxes.setColorAt(0, new THREE.Color());

    // Meridian's z is up.
    const sky = new THREE.HemisphereLight(0xffffff, 0xd5dbe3, 2);
    sky.position.set(0, 0, 1);
    this.#camera.up.set(0, 0, 1);
    this.#scene.fog = new THREE.Fog(HAZE, 60, 1900);
    this.#scene.add(sky, this.#sun, this.#sun.target, this.#boxes, ...ground(world));
  }

  draw(things, pose, pitch) {
    const [box, colour] = [new THREE.Object3D(), new THREE.Color()];
    let count = 0;
    for (const thing of things) {
      const { size } = thing;
      for (const [x, y, bottom, length, width, height, fixed] of boxesOf(thing)) {
        if (count === MAX_BOXES) break;
        box.position.copy(
          beside(thing, { x: x * size, y: y * size, z: (bottom + height / 2) * size }),
        );
        box.scale.set(length * size, width * size, height * size);
        box.rotation.z = thing.yaw;
        box.updateMatrix();
        this.#boxes.setMatrixAt(count, box.matrix);
        this.#boxes.setColorAt(count++, colour.set(fixed ?? ownColour(thing)));
      }
    }
    this.#boxes.count = count;
    for (const buffer of [this.#boxes.instanceMatrix, this.#boxes.instanceColor]) {
      buffer.addUpdateRange(0, count * buffer.itemSize);
      buffer.needsUpdate = true;
    }
    this.#aim({ ...pose, z: pose.z + EYES_ABOVE_MIDDLE }, pitch);
    this.#renderer.render(this.#scene, this.#camera);
  }

  /** Where a point is on the screen, in pixels, unless it is out of the picture. */
  pixelOf(point) {
    const { x, y, z } = new THREE.Vector3().copy(point).project(this.#camera);
    if (Math.max(Math.abs(x), Math.abs(y), Math.abs(z)) > 1) return undefined;
    return { x: ((1 + x) / 2) * innerWidth, y: ((1 - y) / 2) * innerHeight };
  }

  #aim(eyes, pitch) {
    if (this.#camera.aspect !== innerWidth / innerHeight) {
      this.#renderer.setSize(innerWidth, innerHeight, false);
      this.#camera.aspect = innerWidth / innerHeight;
      this.#camera.updateProjectionMatrix();
    }
    const aim = beside(eyes, { x: Math.cos(pitch), y: 0, z: Math.sin(pitch) });
    this.#camera.position.copy(eyes);
    this.#camera.lookAt(aim.x, aim.y, aim.z);
    // Shadows are drawn near the player. They move in whole steps, or their edges would shimmer.
    const [x, y] = [eyes.x, eyes.y].map((m) => Math.round(m / 16) * 16);
    this.#sun.target.position.set(x, y, 0);
    this.#sun.position.set(x + 70, y - 60, 110);
  }
}

function paint(color, more) {
  return new THREE.MeshLambertMaterial({ color, ...more });
}

/** Grass, paving, the trams' track, and a blue line on each border between regions. */
function ground({ columns, rows, regionSideMm }) {
  const side = regionSideMm / 1000;
  const [width, depth] = [columns * side, rows * side];
  const sheet = (x, y) => new THREE.PlaneGeometry(x, y, Math.ceil(x / 100), Math.ceil(y / 100));
  const ring = (inner, outer) => new THREE.RingGeometry(inner, outer, 96);
  const borders = (count) => Array.from({ length: count + 1 }, (_, index) => index * side);
  const sheets = [
    [sheet(8000, 8000), 0xa9c79b, width / 2, depth / 2],
    [sheet(width, depth), 0x93c97c, width / 2, depth / 2],
    [sheet(9, 150), 0xe6d9c0, START.x, START.y + 60],
    [sheet(2 * GARDEN.reach, 2 * GARDEN.reach), 0xcbbaf2, GARDEN.x, GARDEN.y],
    [ring(0, TRACK.radius + 5), 0xe6d9c0, TRACK.x, TRACK.y],
    [ring(TRACK.radius - 1.6, TRACK.radius + 1.6), 0x9aa3b2, TRACK.x, TRACK.y],
    ...borders(columns).map((x) => [sheet(0.5, depth), 0x2f80ed, x, depth / 2]),
    ...borders(rows).map((y) => [sheet(width, 0.5), 0x2f80ed, width / 2, y]),
  ];
  // They lie in one plane, so each is painted over the last, before anything else is drawn.
  return sheets.map(([shape, colour, x, y], index) => {
    const mesh = new THREE.Mesh(shape.translate(x, y, 0), paint(colour, { depthWrite: false }));
    return Object.assign(mesh, { receiveShadow: true, renderOrder: index - sheets.length });
  });
}
