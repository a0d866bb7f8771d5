// Ada claims a ball and kicks it. A service takes it back, and her next kick is refused.
import { Client } from "meridian-client";

const servers = [process.argv[2] ?? "ws://127.0.0.1:7400"];
const [adaId, ball] = [9_000_051, 9_000_052];
const place = { x: 10_000, y: 10_000, z: 0 };
const service = new Client({ servers });
const ada = new Client({ servers, avatar: { id: adaId, place, sizeMm: 1800 } });

ada.on("enter", async ({ id }) => {
  if (id !== ball) return;
  const term = await ada.claim(ball);
  const kick = (x) => ada.update(ball, { place: { ...place, x } }, { term });
  await kick(12_000);
  console.log("I have kicked the ball");
  await service.setControl(ball, {});
  await kick(14_000).catch((error) => console.log(error.refusal));
  await service.delete(ball);
  await Promise.all([ada.logOut(), service.logOut()]);
});

await Promise.all([service.connect(), ada.connect()]);
await service.create({ id: ball, place, sizeMm: 220, isClaimable: true });
