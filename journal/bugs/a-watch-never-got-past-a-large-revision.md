# A watch never got past a large revision

2027-01-06

**How it showed.** The testers of the API and of the client deleted 150,000 small keys, or 60 keys of 1 MB, under a
watch. The replica closed the connection, the client resumed at the same revision, and so on for ever, with no event and
no error.

**Cause.** A stream reserved four times the revision, which alone passed the limit for all clients. Once that was
capped, a watch in JSON still passed it, by a second charge of twice the encoded response.

**Fix.** Both charges are capped, so that together they fit, and a line of JSON is encoded with one copy less. A
revision of over 64 MiB ends the watch as compacted.

**Test.** `TestGatewayWatchGetsTheLargestRevision`.
