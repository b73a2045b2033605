package httpapi

import (
	"bytes"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// maxDirectHeadBytes bounds the request line and headers of a request that a directConn serves.
const maxDirectHeadBytes = 4 << 10

// parseOutcome is the result of requestParser.parseRequest.
type parseOutcome uint8

const (
	outcomeComplete parseOutcome = iota
	outcomeIncompleteHead
	outcomeIncompleteBody
	// outcomeUnusual leaves the request, valid or not, to net/http.
	outcomeUnusual
)

// requestParser parses the usual requests of the key routes, to the same result as net/http. It reuses
// one http.Request, which is valid until the next call.
type requestParser struct {
	// template holds the fields that all requests of a connection share.
	template, request http.Request
	headerValues      []string
	body              requestBody
}

type requestBody struct{ bytes.Buffer }

func (*requestBody) Close() error { return nil }

// parseRequest sets p.request from the start of input. length is that of the request, if its head is complete.
func (p *requestParser) parseRequest(input []byte) (outcome parseOutcome, length int) {
	headLength := bytes.Index(input[:min(len(input), maxDirectHeadBytes)], []byte("\n\r\n")) + 1
	if headLength == 0 {
		// net/http replies to a malformed first line at once, and accepts lines that end without CR.
		line, _, hasLine := bytes.Cut(input, []byte("\n"))
		if len(input) >= maxDirectHeadBytes || hasLine && !bytes.HasSuffix(line, []byte(" HTTP/1.1\r")) || bytes.Contains(input, []byte("\n\n")) {
			return outcomeUnusual, 0
		}
		return outcomeIncompleteHead, 0
	}
	p.request, p.headerValues = p.template, p.headerValues[:0]
	clear(p.request.Header)
	line, headers, _ := strings.Cut(string(input[:headLength]), "\n")
	isUsual := p.parseRequestLine(line)
	for isUsual && headers != "" {
		line, headers, _ = strings.Cut(headers, "\n")
		isUsual = p.parseHeader(line)
	}
	bodyStart := headLength + len("\r\n")
	switch length = bodyStart + int(p.request.ContentLength); {
	case !isUsual || p.request.Host == "":
		return outcomeUnusual, 0
	case length > len(input):
		return outcomeIncompleteBody, length
	}
	p.body.Buffer = *bytes.NewBuffer(input[bodyStart:length:length])
	p.request.Body = &p.body
	return outcomeComplete, length
}

func (p *requestParser) parseRequestLine(line string) (isUsual bool) {
	r := &p.request
	line, isUsual = strings.CutSuffix(line, " HTTP/1.1\r")
	switch r.Method, r.RequestURI, _ = strings.Cut(line, " "); r.Method {
	case http.MethodGet, http.MethodPut, http.MethodDelete:
		isUsual = isUsual && strings.HasPrefix(r.RequestURI, keysPrefix) && !strings.Contains(r.RequestURI, " ")
	case http.MethodPost:
		isUsual = isUsual && (r.RequestURI == readRoute || r.RequestURI == commitRoute)
	default:
		return false
	}
	var err error
	r.URL, err = url.ParseRequestURI(r.RequestURI)
	return isUsual && err == nil
}

func (p *requestParser) parseHeader(line string) (isUsual bool) {
	r := &p.request
	line, hasCR := strings.CutSuffix(line, "\r")
	name, value, hasColon := strings.Cut(line, ":")
	if !hasCR || !hasColon || !isWord(name, "-_") || strings.ContainsFunc(value, func(c rune) bool { return c < ' ' || c == 0x7f }) {
		return false
	}
	switch name, value = http.CanonicalHeaderKey(name), strings.Trim(value, " "); name {
	case "Host":
		isUsual, r.Host = r.Host == "" && isWord(value, "-_.:[]"), value
		return isUsual
	case "Content-Length":
		length, err := strconv.ParseUint(value, 10, 32)
		if r.ContentLength = int64(length); err != nil || length > maxInitialBodyBytes {
			return false
		}
	case "Connection":
		if !strings.EqualFold(value, "keep-alive") {
			return false
		}
	case "Transfer-Encoding", "Expect", "Pragma":
		return false
	}
	nameCount := len(r.Header)
	p.headerValues = append(p.headerValues, value)
	r.Header[name] = p.headerValues[nameCount : nameCount+1 : nameCount+1]
	return len(r.Header) > nameCount
}

// isWord reports whether text has one or more bytes, all of them ASCII letters, digits or in punctuation.
func isWord(text, punctuation string) bool {
	for _, c := range []byte(text) {
		if c|0x20-'a' > 'z'-'a' && c-'0' > 9 && strings.IndexByte(punctuation, c) < 0 {
			return false
		}
	}
	return text != ""
}
