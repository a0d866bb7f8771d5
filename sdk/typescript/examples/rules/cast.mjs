/// <reference types="node" />
// cast.mjs: the game's service, and a way to log players in.
import { Client } from "meridian-client";

const servers = [process.argv[2] ?? "ws://127.0.0.1:7400"];
export const place = { x: 10_000, y: 10_000, z: 0 };
/** @param {import("meridian-client").RefusedError} error */
export const sayWhy = (error) => console.log(error.refusal);
export const service = new Client({ servers });
await service.connect();

/** @param {string} sub @param {number} id */
export async function logIn(sub, id, more = {}) {
  const token = JSON.stringify({ sub, role: "player", avatar: id, objects: [id + 1, id + 4] });
  const player = new Client({ servers, token, avatar: { id, place, sizeMm: 1800, ...more } });
  await player.connect();
  return player;
}

/** @param {Client[]} players */
export const logOut = (...players) => Promise.all([service, ...players].map((it) => it.logOut()));
