// Servers give out the SDK's bundle as meridian.js. These are its types.
export * from "../sdk/typescript/src/index.js";
