package settings

import (
	"bytes"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/replication/serving"
)

// rowSampleInterval separates two readings of the row by a versionSampler. The grace of a change is that much shorter.
const rowSampleInterval = freshness.SettingsGrace / 10

// StampWatermarks makes each watermark of dataset carry the version of its row. It must precede the first one.
func StampWatermarks(dataset serving.Dataset) {
	dataset.GetTracker().FindSettings = (&versionSampler{dataset: dataset}).findVersion
}

// versionSampler keeps the versions that the row has had during the last freshness.SettingsGrace.
type versionSampler struct {
	dataset serving.Dataset

	mutex sync.Mutex
	// samples are in the order of their moments, and latest is the last one.
	samples []versionSample
	latest  versionSample
}

// versionSample is the row with every change that was stored before moment.
type versionSample struct {
	moment     freshness.Moment
	rowVersion freshness.CommitIndex
	version    freshness.SettingsVersion
}

// findVersion is freshness.Tracker.FindSettings. The dataset must have every commit from before moment.
func (s *versionSampler) findVersion(moment freshness.Moment) (freshness.SettingsVersion, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if moment >= s.latest.moment+freshness.Moment(rowSampleInterval) {
		if err := s.addSample(moment); err != nil {
			return freshness.SettingsVersion{}, err
		}
	}
	for s.samples[0].moment+freshness.Moment(freshness.SettingsGrace) < moment {
		s.samples = s.samples[1:]
	}
	return s.samples[0].version, nil
}

func (s *versionSampler) addSample(moment freshness.Moment) error {
	next := versionSample{moment: moment}
	_, err := s.dataset.ReadRows([][]byte{[]byte(Key)}, func(_ int, row []byte, rowVersion freshness.CommitIndex) {
		if next.rowVersion, next.version = rowVersion, s.latest.version; rowVersion == s.latest.rowVersion {
			return
		}
		// No Change writes a row that cannot be decoded, and the Authority reports one.
		if document, err := decompressDocument(bytes.NewReader(row)); err == nil {
			next.version = document.getFencedVersion()
		}
	})
	if err == nil {
		s.samples, s.latest = append(s.samples, next), next
	}
	return err
}

func (d *Document) getFencedVersion() freshness.SettingsVersion {
	versions := d.GetVersions()
	return freshness.SettingsVersion{Config: versions.Config, Credentials: versions.Credentials}
}

// computeMaxAnswerAge is config.Config.ComputeMaxAnswerAge. No node answers under a configuration that it cannot parse.
func (d *Document) computeMaxAnswerAge() time.Duration {
	configuration, err := d.ParseConfig()
	if err != nil {
		return 0
	}
	return configuration.ComputeMaxAnswerAge()
}

// recordEarlierLimit returns next, which succeeds the Store's Document current, with its EarlierLimit.
func (s *Store) recordEarlierLimit(current, next *Document) *Document {
	if next.ConfigVersion == current.ConfigVersion {
		return next
	}
	recorded, storedFor := *next, s.env.Clock.Now().Sub(clock.Time(s.configAdoptedAt.Load()))/100*99
	recorded.EarlierLimit = max(current.computeMaxAnswerAge(), current.EarlierLimit-storedFor)
	return &recorded
}

// ComputeFenceDelay returns how long after change, whose result is d or an earlier Document, a node that lacks it can
// still serve clients. isFenced is false for a change that takes effect only once the nodes have it.
func (d *Document) ComputeFenceDelay(change *Change) (delay time.Duration, isFenced bool) {
	rest := *change
	rest.ConfigText, rest.IsReapplied, rest.RevokeCredential, rest.IsForced = nil, false, "", false
	rest.ExpectedConfigVersion = 0
	rest.ConfigFileName, rest.UntypedViews = "", nil
	limit := d.EarlierLimit
	if change.RevokeCredential != "" {
		limit = max(limit, d.computeMaxAnswerAge())
	}
	isFenced = rest.isEmpty() && (change.ConfigText != nil || change.RevokeCredential != "")
	return freshness.SettingsGrace + limit, isFenced
}
