// Runs the service in one tab at a time. When that tab closes, the lock passes to the next.
// It is a worker because browsers slow the timers of a page that is in the background.

import { serve } from "./service.js";

onmessage = ({ data: servers }) =>
  navigator.locks.request(`town at ${servers}`, () => serve(servers)).catch(reportError);
