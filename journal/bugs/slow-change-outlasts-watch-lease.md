# A change that needs over 5 s on its link gets a watch refused (open)

- **Found by:** a review of the watch's lease (model-labelled).
- **How it shows:** 1.4 MB at 200 kB/s gives a refusal within a budget of one minute. The watch continues afterwards.
- **Cause:** a state is fresh for at most 5 s, because the budget can change, and the watermark that renews it follows the change's rows.
- **Options, none built:** a renewal between the rows waits behind those in the link's buffers, and cannot split one value. A longer lease delays every `config apply` as much. A renewal on a second connection, such as the clock probe's, needs the settings version in each watermark.
  A description of the cluster could confirm the budget, as it does for [a late reply](late-reply-keeps-old-budget.md). That makes three clients extend a fresh label, and a mistake there is a wrong answer.
- **Test:** `test/knownbugs/testdata/clients/slow-change-outlasts-watch-lease/run`, as an expected failure.
