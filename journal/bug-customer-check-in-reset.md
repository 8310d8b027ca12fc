# A provider's check of its customers sent live questions at the peak of a reset

**Symptom.** `BenchTest` found 7 live questions among 1,325, in a phase of 0.5 s whose routes all had link tokens. It had passed other runs.

**Cause, by reading.** With reports on by default, a provider scans its watched paths and asks each customer about itself, without a token. The first check began in the first round after a session had opened,
so it fell on a reset's peak, or just missed a short phase. `bench` would also have failed its limit of 0.1% live questions at low rates.

**Fix.** The first check is 10 s after the network's first session, like every later one. The test is unchanged.

**Cost.** A customer hears of an omission up to 10 s later if its provider's router has just connected. The check still costs one live question for each customer and epoch, which phases under 10 s do not include.
