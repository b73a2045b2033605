package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/delivery"
)

const (
	headerIdempotencyKey = "Idempotency-Key"
	headerCommitExpiry   = "Freshpath-Expires"
)

type conditionJSON struct {
	Key     string                 `json:"key"`
	Version *freshness.CommitIndex `json:"version"`
}

type writeElement struct {
	Key      string  `json:"key"`
	Value    *string `json:"value"`
	IsDelete bool    `json:"delete"`
}

type commitRequest struct {
	ID         string                     `json:"id"`
	Conditions boundedList[conditionJSON] `json:"conditions"`
	Writes     boundedList[writeElement]  `json:"writes"`
	Encoding   encoding                   `json:"encoding"`
}

type commitReply struct {
	CommitIndex  freshness.CommitIndex `json:"commit_index"`
	DeletedCount int                   `json:"deleted_count"`
	// Paths are those on which the session raises its floor to CommitIndex.
	Paths []string `json:"paths"`
}

func (a *api) servePut(c *connection, key []byte) error {
	if c.getHeader("Content-Range") != "" {
		return errors.New("a PUT cannot have Content-Range: the body is the whole value")
	}
	value, err := c.readBody(keyspace.MaxValueBytes)
	if err != nil {
		return err
	}
	return a.writeKey(c, commit.Write{Key: key, Value: value})
}

func (a *api) writeKey(c *connection, write commit.Write) error {
	conditions, err := a.parseConditions(c, write.Key)
	if err != nil {
		return err
	}
	request := &commit.Request{ID: []byte(c.getHeader(headerIdempotencyKey)), Conditions: conditions, Writes: []commit.Write{write}}
	reply, err := a.submitRequest(c, request, http.StatusPreconditionFailed, encodingText)
	if err != nil {
		return err
	}
	if !write.IsDelete {
		c.addHeader("Etag", a.formatEntityTag(reply.CommitIndex))
	}
	c.writeJSON(http.StatusOK, encodeJSON(reply), delivery.NoExpiry)
	return nil
}

// parseConditions rejects every precondition that it cannot honor.
func (a *api) parseConditions(c *connection, key []byte) (conditions []commit.Condition, err error) {
	if tag, isPresent := c.joinHeaders("If-Match"); isPresent {
		version, err := a.parseIfMatch(tag)
		if err != nil {
			return nil, err
		}
		conditions = append(conditions, commit.Condition{Key: key, Version: version})
	}
	if tag, isPresent := c.joinHeaders("If-None-Match"); isPresent {
		if tag != "*" {
			return nil, fmt.Errorf("invalid If-None-Match=%.40q: a write accepts only *", tag)
		}
		conditions = append(conditions, commit.Condition{Key: key})
	}
	if c.getHeader("If-Unmodified-Since") != "" {
		return nil, errors.New("keys have no modification time for If-Unmodified-Since: use If-Match")
	}
	return conditions, nil
}

func (a *api) serveCommit(c *connection) error {
	body, err := c.readJSONText()
	if err != nil {
		return err
	}
	var document commitRequest
	if err := decodeStrictly(body, &document); err != nil {
		return err
	}
	if c.getHeader("If-Match") != "" || c.getHeader("If-None-Match") != "" {
		return errors.New("a commit takes no If-Match or If-None-Match header: use the field conditions")
	}
	id := c.getHeader(headerIdempotencyKey)
	if document.ID == "" {
		document.ID = id
	} else if id != "" && id != document.ID {
		return fmt.Errorf("id=%.80q differs from %s=%.80q", document.ID, headerIdempotencyKey, id)
	}
	request, err := document.buildRequest()
	if err != nil {
		return err
	}
	reply, err := a.submitRequest(c, request, http.StatusConflict, document.Encoding)
	if err != nil {
		return err
	}
	c.writeJSON(http.StatusOK, encodeJSON(reply), delivery.NoExpiry)
	return nil
}

func (c *commitRequest) buildRequest() (*commit.Request, error) {
	request := &commit.Request{ID: []byte(c.ID)}
	for i, condition := range c.Conditions {
		key, err := c.Encoding.decodeBytes("key", condition.Key)
		if err != nil {
			return nil, err
		}
		if condition.Version == nil {
			return nil, fmt.Errorf("conditions[%d] has no version: 0 requires the key's absence", i)
		}
		request.Conditions = append(request.Conditions, commit.Condition{Key: key, Version: *condition.Version})
	}
	for i, element := range c.Writes {
		if element.IsDelete == (element.Value != nil) {
			return nil, fmt.Errorf(`writes[%d]: expected either a value or "delete": true`, i)
		}
		write := commit.Write{IsDelete: element.IsDelete}
		var err error
		if write.Key, err = c.Encoding.decodeBytes("key", element.Key); err == nil && !write.IsDelete {
			write.Value, err = c.Encoding.decodeBytes("value", *element.Value)
		}
		if err != nil {
			return nil, err
		}
		request.Writes = append(request.Writes, write)
	}
	return request, nil
}

// mayHaveRequestID reports whether the request can be the retry of a write. It does not need the body.
func (c *connection) mayHaveRequestID() bool {
	header := &c.request.Header
	if header.IsPost() {
		path, _, _ := bytes.Cut(header.RequestURI(), []byte("?"))
		return bytes.HasSuffix(path, []byte(commitRoute))
	}
	return (header.IsPut() || header.IsDelete()) && c.getHeader(headerIdempotencyKey) != ""
}

// submitRequest waits for the result, which a commit.Sequence gives within 2.8 s.
func (a *api) submitRequest(c *connection, request *commit.Request, conflictStatus int, keyEncoding encoding) (*commitReply, error) {
	if text := c.getHeader(headerCommitExpiry); text != "" {
		expiry, err := commit.ParseCacheTime(text)
		if err != nil {
			return nil, err
		}
		request.Expiry, request.HasExpiry = expiry, true
	}
	catalog := a.service.LoadCatalog()
	if err := catalog.AuthorizeCommit(c.principal, request); err != nil {
		return nil, err
	}
	c.isClosing = service.AttachSocket(request, c.socket) || c.isClosing
	result := c.commitRequest(a.service.Committer.NewSequence(), request)
	switch failure := service.ClassifyResult(&result); {
	case failure == nil:
		reply := &commitReply{CommitIndex: result.Index, DeletedCount: result.DeletedCount}
		// The configuration can have changed while the commit waited.
		catalog = a.service.LoadCatalog()
		for _, path := range catalog.FindAffectedPaths(request).Written {
			reply.Paths = append(reply.Paths, catalog.PathNames[path])
		}
		return reply, nil
	case failure.Code == service.CodeConflict:
		return nil, &statusError{Failure: failure, status: conflictStatus, keyEncoding: keyEncoding}
	default:
		return nil, failure
	}
}

// commitRequest sends one byte of the reply's prefix for each probe of the connection, until the result arrives.
func (c *connection) commitRequest(sequence commit.Sequence, request *commit.Request) commit.Result {
	if c.outputRequests == nil {
		c.outputRequests = make(chan struct{}, 1)
		// A timer can keep the socket after its close, so that must not refer to c.
		outputRequests := c.outputRequests
		c.socket.OnOutputRequest = func() { watch.SendSignal(outputRequests) }
	}
	results := make(chan commit.Result, 1)
	sequence.Submit(request, func(result commit.Result) { results <- result })
	c.flushOutput()
	for {
		select {
		case result := <-results:
			return result
		case <-c.outputRequests:
			if isNeeded, _ := c.socket.NeedsOutput(); isNeeded && c.sentPrefixBytes < len(replyPrefix) {
				c.writeSocket([]byte{replyPrefix[c.sentPrefixBytes]}, delivery.NoExpiry)
				c.sentPrefixBytes++
			}
		}
	}
}
