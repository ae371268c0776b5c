# D10. Under retention the page lost a live run and stored answers

**Found by** the tester of the recorder.

**How it showed.** Once a length had expired, a tab that had opened it could not search, and a stored answer about it showed only an error that blamed the server.

**Cause.** The address had only the length's ID, and every view of rows needed the recording.

**Fix.** The address has the run's claim, as for G6. An answer whose length is gone is shown as its first 1,000 rows, and can be downloaded without its events. One that is too large for a browser names the command that reads it.

**Test.** In a browser, with the refusal played by the test: "a stored answer is shown as rows once its length has expired".
