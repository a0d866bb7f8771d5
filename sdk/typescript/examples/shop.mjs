// A service runs a shop. A player calls it to buy, and is later sent word in private.
/// <reference types="node" />
import { Client } from "meridian-client";

const servers = [process.argv[2] ?? "ws://127.0.0.1:7400"];
/** @param {string} text */
const bytes = (text) => new TextEncoder().encode(text);
/** @param {Uint8Array} bytes */
const text = (bytes) => new TextDecoder().decode(bytes);
const avatar = { id: 9_000_171, place: { x: 10_000, y: 10_000, z: 0 }, sizeMm: 1800 };
const [shop, ada] = [new Client({ servers }), new Client({ servers, avatar })];

const stock = new Set(["hat"]);
// With tokens, `call.account` says whom to charge.
shop.answerCalls((call) => bytes(stock.delete(text(call.payload)) ? "Sold" : "Sold out"));
ada.on("message", async (payload) => {
  console.log(text(payload));
  await ada.logOut();
});
await Promise.all([shop.connect(), ada.connect()]);

console.log(text(await ada.call(bytes("hat"))));
console.log(text(await ada.call(bytes("hat"))));
await shop.send({ avatar: avatar.id }, bytes("Hats are back"));
shop.close();
