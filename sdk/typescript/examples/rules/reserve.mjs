// reserve.mjs: each `reserved` takes the place of the last, so this adds to an avatar's.
/** @import { Client, Patch, Reserved } from "meridian-client" */

/** A condition can't name `reserved`, so this private property changes with it. */
const MARK = 63;

/** @param {Client} service @param {number} id @param {Reserved} more @param {Patch} values */
export async function reserve(service, id, more, values = {}) {
  for (;;) {
    const { reserved: had, privateProperties } = await service.readAvatar(id);
    const properties = [...(had?.properties ?? []), ...(more.properties ?? [])];
    const mark = { privateProperties: { [MARK]: crypto.getRandomValues(new Uint8Array(8)) } };
    const reserved = { ...had, ...more, properties };
    const expected = { privateProperties: { [MARK]: privateProperties.get(MARK) } };
    const error = await service
      .update(id, { ...values, ...mark, reserved, isForAvatar: true }, { expected })
      .then(() => undefined)
      .catch((it) => it);
    if (!error) return;
    if (error.refusal !== "WRONG_VALUE") throw error;
  }
}
