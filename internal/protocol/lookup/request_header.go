package lookup

import (
	"cmp"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// RequestHeader holds the options of a read, which a request carries before its keys.
type RequestHeader struct {
	// Budget tightens the budget of every key's path. Zero leaves them unchanged.
	Budget time.Duration
	// Reserve is the delivery reserve that the caller will pass to Classify.
	Reserve time.Duration
	// RequiresFresh says that the caller cannot carry a degraded label.
	RequiresFresh bool
	// IsForwarded says that another cache sent the batch, so it must not be forwarded again.
	IsForwarded bool
	// IsDelegated says that a cache whose stream lags sent the batch, so it must not be delegated again.
	IsDelegated bool
	// BlocksReplies says that later replies of the client's connection wait for this one. The read then does not wait
	// for a stream that may be cut off.
	BlocksReplies bool
	// Definition, in a read from a view builder, is the fingerprint that the keys' view must have there.
	Definition string
	// Lineage, in a fill, is the freshness.Lineage.EncodeRange of the cache's window.
	// A dataset of another history refuses.
	Lineage string
	// Timeout is how long the caller still waits. Zero, or a longer one, stands for MaxDuration.
	Timeout time.Duration
	Scope   Scope
	// IsPinned asks for the version that each key had at its Floor, where the cache still has it. Such an
	// answer can have an unknown age, and any answer is final.
	IsPinned bool
	// InputsOf names the view whose budget and policy apply to the keys, which are inputs of its rows.
	InputsOf string
	// HasLowPriority marks an escalation that only a tightened Budget made necessary.
	HasLowPriority bool
	// ForbidsEscalation keeps the keys from the source, whatever the policy of their path.
	ForbidsEscalation bool
	// IsSharedFill makes a stored dataset refuse the keys past MaxSharedFillBytes with CodeTooLarge.
	IsSharedFill bool
	// Settings, unless it is zero, is the version under which the sending cache has checked the read and will label its
	// answers. None of them may derive from a watermark of a later one.
	Settings freshness.SettingsVersion
	Range    Range
}

// GetTimeout returns how long a node may work on the read.
func (h *RequestHeader) GetTimeout() time.Duration {
	return min(cmp.Or(h.Timeout, MaxDuration), MaxDuration)
}

// The boolean options share one integer. A receiver ignores the bits that it does not know, as it does tags.
const (
	flagRequiresFresh = 1 << iota
	flagForwarded
	flagPinned
	flagLowPriority
	flagSharedFill
	flagDelegated
)

// The optional fields of a request.
const (
	tagDefinition codec.Tag = iota + 1
	tagLineage
	tagInputsOf
	tagConfigVersion
	tagCredentialsVersion
	tagBlocksReplies
	tagForbidsEscalation
)

func selectFlag(isSet bool, flag uint8) uint8 {
	if isSet {
		return flag
	}
	return 0
}

func (h *RequestHeader) appendHeader(buffer []byte, keyCount int) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, h.Budget), h.Reserve)
	buffer = h.appendScope(codec.AppendUint(buffer, h.Timeout))
	flags := selectFlag(h.RequiresFresh, flagRequiresFresh) | selectFlag(h.IsForwarded, flagForwarded) |
		selectFlag(h.IsPinned, flagPinned) | selectFlag(h.HasLowPriority, flagLowPriority) |
		selectFlag(h.IsSharedFill, flagSharedFill) | selectFlag(h.IsDelegated, flagDelegated)
	buffer = codec.AppendUint(buffer, flags)
	buffer = codec.AppendBytesField(buffer, tagDefinition, h.Definition)
	buffer = codec.AppendBytesField(buffer, tagLineage, h.Lineage)
	buffer = codec.AppendBytesField(buffer, tagInputsOf, h.InputsOf)
	buffer = codec.AppendUintField(buffer, tagConfigVersion, h.Settings.Config)
	buffer = codec.AppendUintField(buffer, tagCredentialsVersion, h.Settings.Credentials)
	buffer = codec.AppendBoolField(buffer, tagBlocksReplies, h.BlocksReplies)
	buffer = codec.AppendBoolField(buffer, tagForbidsEscalation, h.ForbidsEscalation)
	return codec.AppendUint(codec.EndFields(buffer), keyCount)
}

// ReadRequestHeader decodes the start of a request.
func ReadRequestHeader(decoder *codec.Decoder) (header RequestHeader, keyCount int) {
	header.Budget, header.Reserve = decoder.ReadDuration(), decoder.ReadDuration()
	header.Timeout = decoder.ReadDuration()
	header.readScope(decoder)
	flags := decoder.ReadUint()
	header.RequiresFresh, header.IsForwarded = flags&flagRequiresFresh != 0, flags&flagForwarded != 0
	header.IsPinned, header.HasLowPriority = flags&flagPinned != 0, flags&flagLowPriority != 0
	header.IsSharedFill, header.IsDelegated = flags&flagSharedFill != 0, flags&flagDelegated != 0
	if fields := decoder.ReadFields(); fields != nil {
		header.Definition, header.Lineage = fields.GetString(tagDefinition), fields.GetString(tagLineage)
		header.InputsOf, header.BlocksReplies = fields.GetString(tagInputsOf), fields.GetBool(tagBlocksReplies)
		header.Settings.Config = fields.GetUint(tagConfigVersion)
		header.Settings.Credentials = fields.GetUint(tagCredentialsVersion)
		header.ForbidsEscalation = fields.GetBool(tagForbidsEscalation)
	}
	if header.Range.IsSet() && header.IsPinned {
		decoder.MarkMalformed()
	}
	return header, int(decoder.ReadBoundedUint(keyspace.MaxBatchKeys))
}
