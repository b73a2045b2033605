# A node that cannot decode its stream stays "catching up"

- **Found by:** an independent test (model-labelled).
- **Symptom:** after an upgrade from a commit between releases, which had changed a frame without a version, only a log line at level INFO named the cause.
- **Cause:** a follower subscribed again without end, and no status had its failure.
- **Fix:** a frame or a status reply that either end cannot decode becomes the node's `waiting_for`, with the dataset and the upstream, until the next watermark. `status`, `/readyz` and `cluster restart` print that field. Commits between releases still need not work together.
- **Test:** `TestUndecodableFrameIsNamedUntilTheStreamResumes` and `TestStatusNamesAnUpstreamThatCannotBeDecoded`.
- **Cost:** one lookup in a map for each watermark.
