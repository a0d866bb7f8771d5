// Node 20 has no WebSocket of its own.

import WebSocket from "ws";

import { platform, type Socket } from "./connection.js";

platform.openSocket = (url) => new WebSocket(url) as Socket;

export * from "./index.js";
