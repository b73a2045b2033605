# Changed flags of `cluster up` do not reach a joined leader (open)

- **Found by:** a review (model-labelled) of [asking the joined members](cluster-up-reverts-topology-change.md).
- **How it shows:** joined members keep the source running while `cluster up` starts again with another `--base-port`. It reports ready, but a joined cache keeps the old addresses, ages and refuses.
- **Cause:** only a leader that was started with `--force-topology` stores the forced topology. The planned nodes stay two versions ahead of the source, so by the code they also ignore its next two changes.
- **Fix:** none has been tried. Unchanged flags no longer force a version if a joined member answers.
- **Left to try:** let `checkSettings` submit the forced topology when the leader's version is lower, or refuse changed flags while a joined member runs.
- **Test:** the expected failure in `test/knownbugs`.
